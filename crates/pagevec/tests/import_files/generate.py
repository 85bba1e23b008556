"""Writes the files in this directory with NumPy, pandas, polars, pyarrow and DuckDB, for the import tests.

All files draw on the same six vectors. Run it after `pip install numpy pandas polars pyarrow duckdb`.
"""

import datetime
import decimal
import json
import os
import pathlib
import uuid

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

ROW_COUNT = 6
# These components are exact in float16.
VECTORS = np.array([[row + 1, 0.5, -0.25, 2] for row in range(ROW_COUNT)], dtype=np.float32)
IDS = [10 + 2 * row for row in range(ROW_COUNT)]
COLUMNS = {
    "matter": ["m1", "m2", None, "m1", "Müller", ""],
    "pages": [1, None, 3, 4, 5, 6],
    "sent": [datetime.datetime(2020, 1, row + 1, 3, 4, 5, 678000) for row in range(5)] + [None],
    "to": [["a", "b"], [], None, ["c"], ["a"], ["b"]],
}


def write_matrices():
    for name, dtype in {"f16": "<f2", "f32": "<f4", "f64": "<f8"}.items():
        np.save(f"matrix_{name}.npy", VECTORS.astype(dtype))
        swapped = VECTORS.astype(np.dtype(dtype).newbyteorder())
        np.save(f"matrix_{name}_fortran_big_endian.npy", np.asfortranarray(swapped))
    with open("matrix_version_3.npy", "wb") as file:
        np.lib.format.write_array(file, VECTORS, version=(3, 0))
    np.hstack([np.full((ROW_COUNT, 1), 4, np.int32), VECTORS.view(np.int32)]).tofile("matrix.fvecs")
    np.concatenate([np.array(VECTORS.shape, np.int32), VECTORS.view(np.int32).ravel()]).tofile("matrix.fbin")
    for codec in ["none", "snappy", "gzip", "brotli", "lz4", "zstd"]:
        pq.write_table(pa.table({"vector": list(VECTORS)}), f"matrix_{codec}.parquet", compression=codec)


def write_tables():
    frame = pd.DataFrame({"id": IDS, "vector": list(VECTORS), **COLUMNS})
    frame.to_parquet("table_pandas.parquet")
    frame.to_json("table_pandas.jsonl", orient="records", lines=True, date_format="iso")
    compression = {"method": "gzip", "mtime": 0}
    frame.to_json(
        "table_pandas.jsonl.gz", orient="records", lines=True, date_format="iso", compression=compression
    )
    frame["matter"] = frame["matter"].astype("category")
    frame["sent"] = frame["sent"].dt.as_unit("ns").dt.tz_localize("UTC").dt.tz_convert("Asia/Tokyo")
    frame.drop(columns="id").set_index(pd.RangeIndex(10, 21, 2, name="id")).to_parquet(
        "table_pandas_index.parquet"
    )

    frame = pl.DataFrame({"id": IDS, "vector": VECTORS, **COLUMNS})
    frame.with_columns(pl.col("matter").cast(pl.Categorical)).write_parquet("table_polars.parquet")
    frame.write_ndjson("table_polars.jsonl")

    for name, vector_type, dtype, options in [
        (
            "fixed_f16",
            pa.list_(pa.float16(), 4),
            np.float16,
            {"row_group_size": 4, "data_page_version": "2.0"},
        ),
        ("large_f64", pa.large_list(pa.float64()), np.float64, {"use_deprecated_int96_timestamps": True}),
    ]:
        vectors = pa.array(list(VECTORS.astype(dtype))).cast(vector_type)
        columns = {**COLUMNS, "pages": pa.array([1, float("nan"), 3, 4, 5, 6], pa.float32())}
        table = pa.table({"id": pa.array(IDS, pa.uint8()), "vector": vectors, **columns})
        pq.write_table(table, f"table_pyarrow_{name}.parquet", **options)


def write_other_files():
    columns = {
        "key": pa.array([uuid.UUID(int=1).bytes], pa.uuid()),
        "embedding": [VECTORS[0]],
        "amount": [decimal.Decimal("0.10")],
        "day": [datetime.date(1969, 12, 31)],
        "empty": [None],
        "flag": [True],
        "nested": [[{"a": 1}]],
        "size": pa.array([2**64 - 1], pa.uint64()),
    }
    pq.write_table(pa.table(columns), "types.parquet")
    with_nan = VECTORS.copy()
    with_nan[4, 1] = np.nan
    np.save("invalid_nan.npy", with_nan)
    np.save("invalid_integers.npy", VECTORS.astype(np.int32))
    pd.DataFrame({"vector": list(with_nan)}).to_parquet("invalid_nan.parquet")
    pd.DataFrame({"vector": [*VECTORS[:3], VECTORS[3, :3]]}).to_parquet("invalid_dimension.parquet")
    pq.write_table(pa.table({"id": [1, None], "vector": list(VECTORS[:2])}), "invalid_id.parquet")


def write_pandas_indexes():
    for name, index in [("strings", ["memo", "memo"]), ("integers", [5, 5]), ("range", range(700, 702))]:
        pd.DataFrame({"vector": list(VECTORS[:2])}, index=index).to_parquet(f"index_{name}.parquet")
    frame = pd.DataFrame({"vector": list(VECTORS)}, index=pd.RangeIndex(ROW_COUNT, name="id"))
    pq.write_table(pa.Table.from_pandas(frame).take([1, 4]), "index_partition.parquet")
    pq.write_table(pq.read_table("index_partition.parquet").slice(0, 0), "index_empty.parquet")


def write_extreme_values():
    def write_columns(name, columns, **options):
        pq.write_table(pa.table({"vector": list(VECTORS[:3]), **columns}), f"{name}.parquet", **options)

    dates = [datetime.datetime(year, 2, 3, 4, 5, 6, 789999) for year in [1601, 4501, 9998]]
    columns = {"nested": [{"a": 1, "b": date} for date in dates], "due": dates, "history": [dates, [], None]}
    write_columns("int96", columns, use_deprecated_int96_timestamps=True)
    columns = {
        "single": pa.array([0.3, 2.0**30, 3e10], pa.float32()),
        "half": pa.array(np.array([0.3, 4112, np.nan], np.float16)),
        "weights": pa.array([[0.9, 1e-7], [], None], pa.list_(pa.float32())),
        "whole": pa.array([100, 2**63, 2**64 - 1], pa.decimal128(38, 0)),
    }
    write_columns("numbers", columns)
    columns = {
        "wait": pa.array([90, None, 5], pa.duration("s")),
        "laps": pa.array([[1500], [], None], pa.large_list(pa.duration("us"))),
    }
    write_columns("durations", columns)
    months = pd.period_range("2021-03", periods=1, freq="M")
    pd.DataFrame({"vector": list(VECTORS[:1]), "month": months}).to_parquet("periods.parquet")
    columns = {"pages": pa.array([[]] * 3, pa.list_(pa.int64())), "score": pa.nulls(3, pa.float64())}
    write_columns("empty_columns", columns)
    write_columns("row_groups", {"text": ["a", "b", "c" * 3000]}, row_group_size=2, write_statistics=False)
    write_columns("invalid_wide", {"key": pa.array([1, 2**53 + 1, 3], pa.decimal128(38, 9))})
    write_columns("invalid_float_id", {"id": pa.array(np.array([1, 2, 2**24 + 1], np.float32))})
    write_columns("page_checksums", {}, write_page_checksum=True, compression="none", use_dictionary=False)


def write_text_tables():
    frame = pd.DataFrame({"id": IDS, "vector": list(VECTORS), **COLUMNS})
    frame.to_json("table_array.json", orient="records", date_format="iso")
    text = frame.to_json(orient="records", date_format="iso", indent=2)
    pathlib.Path("table_array_windows.json").write_text(text, encoding="utf-8-sig", newline="\r\n")
    with pa.CompressedOutputStream("table_array.json.zst", "zstd") as file:
        file.write(text.encode())

    frame["to"] = [None if names is None else json.dumps(names) for names in COLUMNS["to"]]
    frame.to_csv("cells_numpy.csv", index=False)
    frame["vector"] = VECTORS.tolist()
    frame.to_csv("cells_windows.csv", index=False, sep=";", encoding="utf-8-sig", lineterminator="\r\n")
    frame.to_csv("cells.tsv.gz", index=False, sep="\t", compression={"method": "gzip", "mtime": 0})
    duckdb.sql("SET TimeZone = 'UTC'")
    table = duckdb.from_arrow(pa.table({"id": IDS, "vector": list(VECTORS), **COLUMNS}))
    table.project('* REPLACE (sent::TIMESTAMPTZ AS sent, to_json("to") AS "to")').write_csv(
        "cells_duckdb.csv"
    )


def write_nested_tables():
    dense = [{"type": 1, "values": vector.tolist()} for vector in VECTORS]
    sparse = {"type": 0, "size": 9, "indices": [0, 2, 4, 8], "values": VECTORS[0].tolist()}
    spark_type = pa.struct(
        {
            "type": pa.int8(),
            "size": pa.int32(),
            "indices": pa.list_(pa.int32()),
            "values": pa.list_(pa.float64()),
        }
    )
    for name, vectors in {
        "matrix_spark": pa.array(dense, spark_type),
        "matrix_of_one_row": VECTORS[:, None].tolist(),
        "matrix_text": [str(vector) for vector in VECTORS.tolist()],
        "invalid_sparse": pa.array([dense[0], sparse], spark_type),
        "invalid_two_vectors": VECTORS.reshape(3, 2, 4).tolist(),
    }.items():
        pq.write_table(pa.table({"vector": vectors}), f"{name}.parquet")

    # A required field of a null struct is read as a value.
    source_type = pa.struct({"due": pa.timestamp("ms"), "scan": pa.binary(), "wait": pa.duration("s")})
    details_type = pa.struct([pa.field("rank", pa.int32(), nullable=False), ("source", source_type)])
    source = {"due": datetime.datetime(4501, 2, 3), "scan": b"0", "wait": 5}
    columns = {
        "details": pa.array([{"rank": 4, "source": source}, None, {"rank": 6}], details_type),
        "labels": pa.array(
            [{"page": "07", "rank": "top"}, {"page": None}, None], pa.map_(pa.string(), pa.string())
        ),
        "reply": [{"data": [{"key": f"k{row}", "size": row, "embedding": VECTORS[row]}]} for row in range(3)],
    }
    pq.write_table(pa.table(columns), "nested.parquet", use_deprecated_int96_timestamps=True)


def write_byte_matrices():
    for name, rows in {"u8": np.uint8([[1, 200], [255, 0]]), "i8": np.int8([[1, -56], [-1, 0]])}.items():
        np.save(f"bytes_{name}.npy", rows)
        pq.write_table(pa.table({"vector": list(rows)}), f"bytes_{name}.parquet")
        pathlib.Path(f"bytes_{name}.{name}bin").write_bytes(np.int32(rows.shape).tobytes() + rows.tobytes())
    pathlib.Path("bytes_u8.bvecs").write_bytes(
        b"".join(np.int32(2).tobytes() + row.tobytes() for row in rows)
    )


if __name__ == "__main__":
    os.chdir(pathlib.Path(__file__).parent)
    write_matrices()
    write_tables()
    write_other_files()
    write_pandas_indexes()
    write_extreme_values()
    write_text_tables()
    write_nested_tables()
    write_byte_matrices()
