//! Conversion of the Arrow arrays that the Parquet reader produces into ids and attribute values.

use anyhow::{bail, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, ArrowPrimitiveType};
use arrow_schema::extension::EXTENSION_TYPE_NAME_KEY;
use arrow_schema::{DataType, Field, TimeUnit};
use half::f16;
use pagevec_index::{AttributeType, ScalarType, Uuid, Value};

use super::spark::SparkMetadata;
use super::text_values::keeps_all_digits;

const MS_PER_DAY: i64 = 86_400_000;

/// Reads the element of an array at an index where it is not null.
type ScalarReader = fn(&dyn Array, usize) -> anyhow::Result<Value>;

/// Converts the values of one column.
#[derive(Clone, Copy)]
pub struct ValueReader {
    pub attribute_type: AttributeType,
    read_scalar: ScalarReader,
    /// See [`SparkMetadata::find_min_datetime_ms`].
    min_datetime_ms: Option<i64>,
}

fn get_native<T: ArrowPrimitiveType>(array: &dyn Array, index: usize) -> T::Native {
    array.as_primitive::<T>().value(index)
}

fn read_int<T: ArrowPrimitiveType<Native: Into<i64>>>(
    array: &dyn Array,
    index: usize,
) -> anyhow::Result<Value> {
    Ok(Value::Int(get_native::<T>(array, index).into()))
}

fn read_uint<T: ArrowPrimitiveType<Native: Into<u64>>>(
    array: &dyn Array,
    index: usize,
) -> anyhow::Result<Value> {
    Ok(Value::Uint(get_native::<T>(array, index).into()))
}

fn round_to_digits(number: f64, digit_count: u32) -> f64 {
    format!("{number:.*e}", digit_count as usize - 1).parse().unwrap_or(number)
}

/// Widens a float to the decimal that its author wrote, so that 0.7 equals 0.7 in a filter. `shortest` is the
/// shortest decimal that rounds to `exact`. An integer such as 2^30 has no short decimal, and keeps its digits.
fn widen_float(exact: f64, shortest: f64, max_integer_digit_count: u32) -> Value {
    let is_long_integer = exact != shortest
        && exact.fract() == 0.0
        && round_to_digits(shortest, max_integer_digit_count) != shortest;
    Value::Float(if is_long_integer { exact } else { shortest })
}

fn read_float32(array: &dyn Array, index: usize) -> anyhow::Result<Value> {
    let number = get_native::<Float32Type>(array, index);
    Ok(widen_float(number.into(), number.to_string().parse()?, f32::DIGITS))
}

/// `f16` is displayed as an `f32`, which is not its shortest decimal. An integer is rounded only to two digits,
/// because three would turn 8192 into 8190.
fn read_float16(array: &dyn Array, index: usize) -> anyhow::Result<Value> {
    let number = get_native::<Float16Type>(array, index);
    let mut decimals = (1..=f32::DIGITS).map(|digit_count| round_to_digits(number.into(), digit_count));
    let shortest = decimals.find(|&decimal| f16::from_f64(decimal) == number);
    Ok(widen_float(number.into(), shortest.unwrap_or(number.into()), 2))
}

fn read_timestamp<T: ArrowTimestampType, const UNITS_PER_MS: i64>(
    array: &dyn Array,
    index: usize,
) -> anyhow::Result<Value> {
    Ok(Value::Datetime(get_native::<T>(array, index).div_euclid(UNITS_PER_MS)))
}

/// Goes through the decimal text, which rounds once and so equals the same number in a JSON filter. A whole number
/// stays an integer, so that validation refuses a conversion that would lose digits.
fn read_decimal(array: &dyn Array, index: usize) -> anyhow::Result<Value> {
    let text = array.as_primitive::<Decimal128Type>().value_as_string(index);
    parse_decimal(&text)
}

fn parse_decimal(text: &str) -> anyhow::Result<Value> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let fraction = fraction.trim_end_matches('0');
    if fraction.is_empty() {
        let integer = whole.parse().map(Value::Int).or_else(|_| whole.parse().map(Value::Uint));
        return Ok(integer.or_else(|_| Value::parse_float(whole))?);
    }
    let (number, text) = (text.parse::<f64>()?, text.trim_end_matches('0'));
    ensure!(
        keeps_all_digits(number, text),
        "the decimal {text} has more digits than a float can hold; cast its column to a float or a string"
    );
    Ok(Value::Float(number))
}

/// Checks that a float16 or float32 column has no id so large that it may be another id, rounded.
pub fn check_id_precision(data_type: &DataType, id: &Value) -> anyhow::Result<()> {
    let bit_count = match data_type {
        DataType::Float16 => f16::MANTISSA_DIGITS,
        DataType::Float32 => f32::MANTISSA_DIGITS,
        _ => return Ok(()),
    };
    ensure!(
        *id < Value::Float(f64::from(1u32 << bit_count)),
        "the id {id} may be rounded, because its column has type {data_type}; store ids as integers"
    );
    Ok(())
}

impl ValueReader {
    /// Returns `None` for a column that has no type because it has no values.
    pub fn new(field: &Field, spark: &SparkMetadata) -> anyhow::Result<Option<Self>> {
        let (element, is_array) = match field.data_type() {
            DataType::List(element) => (element.as_ref(), true),
            _ => (field, false),
        };
        let is_uuid =
            element.metadata().get(EXTENSION_TYPE_NAME_KEY).is_some_and(|name| name == "arrow.uuid");
        let (scalar, read_scalar): (ScalarType, ScalarReader) = match element.data_type() {
            DataType::Null if !is_array => return Ok(None),
            // Every list is empty, so no element is ever read.
            DataType::Null | DataType::Utf8 => {
                (ScalarType::Text, |array, index| Ok(array.as_string::<i32>().value(index).into()))
            }
            DataType::Boolean => {
                (ScalarType::Bool, |array, index| Ok(Value::Bool(array.as_boolean().value(index))))
            }
            DataType::Int8 => (ScalarType::Int, read_int::<Int8Type>),
            DataType::Int16 => (ScalarType::Int, read_int::<Int16Type>),
            DataType::Int32 => (ScalarType::Int, read_int::<Int32Type>),
            DataType::Int64 => (ScalarType::Int, read_int::<Int64Type>),
            DataType::UInt8 => (ScalarType::Uint, read_uint::<UInt8Type>),
            DataType::UInt16 => (ScalarType::Uint, read_uint::<UInt16Type>),
            DataType::UInt32 => (ScalarType::Uint, read_uint::<UInt32Type>),
            DataType::UInt64 => (ScalarType::Uint, read_uint::<UInt64Type>),
            DataType::Float16 => (ScalarType::Float, read_float16),
            DataType::Float32 => (ScalarType::Float, read_float32),
            DataType::Float64 => {
                (ScalarType::Float, |array, index| Ok(Value::Float(get_native::<Float64Type>(array, index))))
            }
            DataType::Decimal128(_, 0) => (ScalarType::Int, read_decimal),
            DataType::Decimal128(..) => (ScalarType::Float, read_decimal),
            DataType::Date32 => (ScalarType::Datetime, |array, index| {
                Ok(Value::Datetime(i64::from(get_native::<Date32Type>(array, index)) * MS_PER_DAY))
            }),
            DataType::Date64 => (ScalarType::Datetime, |array, index| {
                Ok(Value::Datetime(get_native::<Date64Type>(array, index)))
            }),
            // An overflow saturates, which validation then reports as out of range.
            DataType::Timestamp(TimeUnit::Second, _) => (ScalarType::Datetime, |array, index| {
                Ok(Value::Datetime(get_native::<TimestampSecondType>(array, index).saturating_mul(1_000)))
            }),
            DataType::Timestamp(TimeUnit::Millisecond, _) => {
                (ScalarType::Datetime, read_timestamp::<TimestampMillisecondType, 1>)
            }
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                (ScalarType::Datetime, read_timestamp::<TimestampMicrosecondType, 1_000>)
            }
            DataType::Timestamp(TimeUnit::Nanosecond, _) => {
                (ScalarType::Datetime, read_timestamp::<TimestampNanosecondType, 1_000_000>)
            }
            DataType::FixedSizeBinary(16) if is_uuid => (ScalarType::Uuid, |array, index| {
                Ok(Value::Uuid(Uuid::from_slice(array.as_fixed_size_binary().value(index))?))
            }),
            DataType::Struct(_) | DataType::List(_) | DataType::Map(..) => bail!(
                "expected a scalar or a list of scalars, got {}; leave the column out with --exclude-column",
                field.data_type()
            ),
            other => bail!("type {other} is not supported; leave the column out with --exclude-column"),
        };
        let min_datetime_ms = spark.find_min_datetime_ms(element.data_type());
        Ok(Some(Self { attribute_type: AttributeType { scalar, is_array }, read_scalar, min_datetime_ms }))
    }

    fn read_element(&self, array: &dyn Array, index: usize) -> anyhow::Result<Value> {
        let value = (self.read_scalar)(array, index)?;
        if let (&Value::Datetime(time_ms), Some(min_ms)) = (&value, self.min_datetime_ms) {
            ensure!(
                time_ms >= min_ms,
                "a value before {} in Spark's LEGACY calendar would be read as another one; write the file with \
                 spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED, or leave the \
                 column out with --exclude-column",
                Value::Datetime(min_ms)
            );
        }
        Ok(value)
    }

    /// Null is a missing value, and so is NaN, which pandas uses for one.
    pub fn read_value(&self, column: &dyn Array, row: usize) -> anyhow::Result<Option<Value>> {
        if column.is_null(row) {
            return Ok(None);
        }
        let Some(lists) = column.as_list_opt::<i32>() else {
            let value = self.read_element(column, row)?;
            return Ok((!matches!(value, Value::Float(number) if number.is_nan())).then_some(value));
        };
        let elements = lists.value(row);
        ensure!(elements.logical_null_count() == 0, "the list has a null element");
        Ok(Some(Value::Array(
            (0..elements.len())
                .map(|index| self.read_element(&elements, index))
                .collect::<anyhow::Result<_>>()?,
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decimal_is_read_only_if_its_float_keeps_every_digit() {
        for text in ["0.100000000000000000", "0.100000000000000006", "0.10"] {
            assert_eq!(parse_decimal(text).unwrap(), Value::Float(0.1));
        }
        assert_eq!(parse_decimal("-120.00").unwrap(), Value::Int(-120));
        assert!(parse_decimal("12345678901234567.01").unwrap_err().to_string().contains("more digits"));
    }
}
