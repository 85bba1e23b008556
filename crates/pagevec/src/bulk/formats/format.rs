//! The file formats and their extensions.

use anyhow::bail;

/// A file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    Npy,
    Fvecs,
    Bvecs,
    Fbin,
    U8bin,
    I8bin,
    Parquet,
    #[value(alias = "json")]
    Jsonl,
    #[value(aliases = ["tsv", "dat"])]
    Csv,
}

const EXTENSIONS: [(&str, Format); 14] = [
    ("npy", Format::Npy),
    ("fvecs", Format::Fvecs),
    ("bvecs", Format::Bvecs),
    ("fbin", Format::Fbin),
    ("u8bin", Format::U8bin),
    ("i8bin", Format::I8bin),
    ("parquet", Format::Parquet),
    ("pq", Format::Parquet),
    ("jsonl", Format::Jsonl),
    ("ndjson", Format::Jsonl),
    ("json", Format::Jsonl),
    ("csv", Format::Csv),
    ("tsv", Format::Csv),
    ("dat", Format::Csv),
];

impl Format {
    pub(super) fn from_file_name(name: &str) -> anyhow::Result<Self> {
        let name = name.to_ascii_lowercase();
        let uncompressed_name = strip_compression_suffix(&name);
        let extension =
            uncompressed_name.unwrap_or(&name).rsplit_once('.').map_or("", |(_, extension)| extension);
        match EXTENSIONS.iter().find(|entry| entry.0 == extension) {
            // The name of a Parquet file may end with the compression of its pages.
            Some(&(_, format @ (Self::Parquet | Self::Jsonl | Self::Csv))) => Ok(format),
            Some(_) if uncompressed_name.is_some() => {
                bail!("a compressed .{extension} file is not supported; decompress it")
            }
            Some(&(_, format)) => Ok(format),
            None if let Some(remedy) = suggest_conversion(extension) => {
                bail!("the format .{extension} is not supported; {remedy}")
            }
            None => bail!(
                "the extension is none of {}; pass --format, or name only the data files",
                EXTENSIONS.map(|(extension, _)| format!(".{extension}")).join(", ")
            ),
        }
    }
}

pub(super) fn strip_compression_suffix(lowercase_name: &str) -> Option<&str> {
    [".gz", ".gzip", ".zst", ".zstd"].iter().find_map(|suffix| lowercase_name.strip_suffix(suffix))
}

fn suggest_conversion(extension: &str) -> Option<&'static str> {
    Some(match extension {
        "npz" => "extract its .npy files with `unzip FILE`",
        "hdf5" | "h5" => "convert it with `numpy.save('vectors.npy', h5py.File(FILE)[DATASET])`",
        "arrow" | "feather" => "write the table with `pyarrow.parquet.write_table`",
        "pt" | "pth" | "safetensors" | "pkl" | "pickle" => {
            "load it in Python, and write the vectors with `numpy.save`"
        }
        "xlsx" | "xls" => "save the sheet as \"CSV UTF-8\"",
        "zip" | "tar" | "tgz" | "bz2" | "xz" => "extract it",
        _ => return None,
    })
}
