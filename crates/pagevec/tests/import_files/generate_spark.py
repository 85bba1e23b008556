"""Writes the files `spark_*.parquet` in this directory. Run it with Java 17, after `pip install pyspark==4.0.1`."""

import pathlib
import shutil
import tempfile

from pyspark.sql import SparkSession

DATETIME_COLUMNS = """
    date'1582-10-15' date, timestamp'1900-01-01 00:00:00Z' time, timestamp_ntz'1500-01-01 00:00:00' local_time,
    date'1582-10-04' old_date, array(date'2020-01-01', date'1000-01-01') old_dates,
    timestamp'1850-01-01 00:00:00Z' time_1850, timestamp'1500-01-01 00:00:00Z' time_1500"""
INTERVAL_COLUMNS = """
    interval '1 02:03:04' day to second days, interval '1-2' year to month months,
    named_struct('count', 5, 'days', array(interval '1' day)) nested, map('lease', interval '2' year) terms"""


def write_file(
    spark: SparkSession,
    name: str,
    columns: str = DATETIME_COLUMNS,
    datetime_mode: str = "LEGACY",
    int96_mode: str = "LEGACY",
    timestamp_type: str = "INT96",
    time_zone: str = "America/Los_Angeles",
) -> None:
    spark.conf.set("spark.sql.parquet.datetimeRebaseModeInWrite", datetime_mode)
    spark.conf.set("spark.sql.parquet.int96RebaseModeInWrite", int96_mode)
    spark.conf.set("spark.sql.parquet.outputTimestampType", timestamp_type)
    spark.conf.set("spark.sql.session.timeZone", time_zone)
    with tempfile.TemporaryDirectory() as directory:
        spark.sql(f"select 1 id, array(1.0f) vector, {columns}").write.mode("overwrite").parquet(directory)
        (path,) = pathlib.Path(directory).glob("*.parquet")
        shutil.copy(path, pathlib.Path(__file__).with_name(f"spark_{name}.parquet"))


if __name__ == "__main__":
    session = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false").getOrCreate()
    write_file(session, "corrected", datetime_mode="CORRECTED", int96_mode="CORRECTED")
    write_file(session, "legacy")
    write_file(session, "legacy_micros", int96_mode="CORRECTED", timestamp_type="TIMESTAMP_MICROS")
    write_file(session, "legacy_int96", datetime_mode="CORRECTED")
    write_file(session, "legacy_utc", time_zone="UTC")
    write_file(session, "intervals", INTERVAL_COLUMNS)
