//! The file or stream that receives audit records, as whole lines also after a short write.

use std::fs::{File, OpenOptions};
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::log_output::drain_bytes;

pub(super) struct Destination {
    /// `None` for stderr.
    path: Option<PathBuf>,
    file: Option<File>,
    /// Whether the output ends within a line.
    has_partial_line: bool,
}

/// Returns whether the `length` bytes of the file end within a line. An unreadable file may do so.
fn ends_within_line(path: &Path, length: u64) -> bool {
    let mut last_byte = [0];
    length > 0
        && (File::open(path).and_then(|file| file.read_exact_at(&mut last_byte, length - 1)).is_err()
            || last_byte != *b"\n")
}

/// Removes the last `byte_count` bytes that `file` has written, unless another process has appended since.
fn remove_suffix(file: &mut File, byte_count: u64) -> io::Result<()> {
    let length = file.metadata()?.len();
    if length < byte_count || file.stream_position()? != length {
        return Err(io::Error::other("the file has another writer"));
    }
    file.set_len(length - byte_count)
}

/// Ignores the error of a pipe or a device, which has nothing to sync.
fn sync_file(file: &File) -> io::Result<()> {
    match file.sync_data() {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        result => result,
    }
}

impl Destination {
    /// Opens `path`, or uses stderr without one.
    pub fn open(path: Option<PathBuf>) -> io::Result<Self> {
        let mut destination = Self { path, file: None, has_partial_line: false };
        destination.open_file()?;
        Ok(destination)
    }

    /// Has the file opened again by the next write.
    pub fn close_file(&mut self) {
        self.file = None;
    }

    fn open_file(&mut self) -> io::Result<()> {
        let (Some(path), None) = (&self.path, &self.file) else { return Ok(()) };
        let file = OpenOptions::new().append(true).create(true).mode(0o600).open(path)?;
        let metadata = file.metadata()?;
        if metadata.is_file() {
            self.has_partial_line = ends_within_line(path, metadata.len());
            // The name of a new file must survive a power loss too. The node may lack the permission to read the directory.
            let _ = File::open(std::path::absolute(path)?.with_file_name(""))
                .and_then(|directory| directory.sync_all());
        }
        self.file = Some(file);
        Ok(())
    }

    /// Writes and syncs `lines`. After an error, `lines` begins with the first one that must be repeated.
    pub fn write_lines(&mut self, lines: &mut &[u8]) -> io::Result<()> {
        self.open_file()?;
        let mut remaining_bytes = *lines;
        let mut write_bytes = |mut output: &mut dyn Write| {
            if self.has_partial_line {
                drain_bytes(&mut output, &mut &b"\n"[..])?;
                self.has_partial_line = false;
            }
            drain_bytes(&mut output, &mut remaining_bytes)
        };
        let result = match &mut self.file {
            Some(file) => write_bytes(file),
            None => write_bytes(&mut io::stderr().lock()),
        };
        let written_count = lines.len() - remaining_bytes.len();
        let complete_count = memchr::memrchr(b'\n', &lines[..written_count]).map_or(0, |offset| offset + 1);
        if written_count > complete_count {
            let partial_count = (written_count - complete_count) as u64;
            self.has_partial_line =
                self.file.as_mut().is_none_or(|file| remove_suffix(file, partial_count).is_err());
        }
        // After a failed sync, the kernel may have dropped the lines.
        self.file.as_ref().map_or(Ok(()), sync_file)?;
        *lines = &lines[complete_count..];
        result
    }
}
