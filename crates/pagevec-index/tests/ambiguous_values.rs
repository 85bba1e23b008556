//! Datetimes and numbers that have several readings, or that would lose digits.

use pagevec_index::{Filter, InvalidInput, SchemaUpdate, Value, WriteRequest};
use serde_json::{Value as Json, json};

/// Converts `json` as a row's value, and checks that a filter operand is accepted in the same cases.
fn convert_datetime(json: &Json) -> Result<Json, InvalidInput> {
    let schema = SchemaUpdate::from_json(&json!({"id": "uint", "vector": "[1]f32", "due": "datetime"}))?;
    let mut upsert = WriteRequest { schema, ..Default::default() };
    let delete_filter = Some(Filter::from_json(&json!(["due", "Eq", json]))?);
    let filter_outcome = WriteRequest { delete_filter, ..upsert.clone() }.conform(None);
    let attributes = [("due", Value::from_json(json)?.unwrap())].into_iter().collect();
    upsert.upserts.try_push(1.into(), &[1.0], attributes)?;
    let outcome = upsert.conform(None);
    assert_eq!(filter_outcome.is_ok(), outcome.is_ok(), "{json}");
    outcome.map(|_| upsert.upserts.attributes[0].get("due").unwrap().to_json())
}

#[test]
fn a_year_has_four_digits() {
    for text in ["11-12-09", "1-2-3", "99-01-31 08:00:00", "24-06-30T08:00:00+02", "-12-01-01", "+123-01-01"]
    {
        assert!(convert_datetime(&json!(text)).unwrap_err().message.contains("YYYY-MM-DD"), "{text}");
    }
    assert_eq!(convert_datetime(&json!("0011-12-09")).unwrap(), "0011-12-09T00:00:00.000Z");
}

#[test]
fn an_integer_with_the_digits_of_a_date_and_a_time_is_refused() {
    for number in [json!(20_200_102_103_000i64), json!(19_991_231_000_000.0), json!(99_991_231_235_959i64)] {
        assert!(convert_datetime(&number).unwrap_err().message.contains("YYYYMMDDhhmmss"), "{number}");
    }
    assert_eq!(convert_datetime(&json!(32_503_680_000_000i64)).unwrap(), "3000-01-01T00:00:00.000Z");
}

#[test]
fn integers_that_are_probably_not_milliseconds_are_refused() {
    let numbers =
        json!([1_735_689_600, 1_735_689_600.0, -315_619_200, 253_402_300_799i64, 20_250_101, 45_658, 2025]);
    for number in numbers.as_array().unwrap() {
        assert!(convert_datetime(number).unwrap_err().message.contains("milliseconds"), "{number}");
    }
    for (json, expected) in [
        (json!(0), "1970-01-01T00:00:00.000Z"),
        (json!(1_735_689_600_000i64), "2025-01-01T00:00:00.000Z"),
        (json!(-315_619_200_000i64), "1960-01-01T00:00:00.000Z"),
        (json!("1970-01-21"), "1970-01-21T00:00:00.000Z"),
    ] {
        assert_eq!(convert_datetime(&json).unwrap(), expected);
    }
}

#[test]
fn an_integer_becomes_a_float_only_if_it_keeps_its_digits() {
    for text in ["18446744073709551617", "-9223372036854775809", "340282366920938463463374607431768211455"] {
        assert!(Value::parse_float(text).unwrap_err().message.contains("as a string"), "{text}");
    }
    for text in ["18446744073709551616", "123456789012345680000", "1e30", "0.1234567890123456789012", "-0"] {
        assert_eq!(Value::parse_float(text).unwrap(), Value::Float(text.parse().unwrap()));
    }
}

#[test]
fn iso_and_sql_forms_give_the_same_instant() {
    for text in [
        "2019-11-30T23:45Z",
        "2019-11-30T23:45",
        "2019-11-30 23:45",
        "2019-12-01T05:15+05:30",
        "2019-11-30 23:45:00+00",
        "2019-11-30 15:45:00.000-08",
        "2019-11-30 15:45:00.000 -0800",
        "2019-12-01 00:45:00.0000000 +01:00",
        "2019-11-30 23:45:00.000000 UTC",
        "2019-11-30 23:45:00 +0000 UTC",
        "2019-11-30T23:45:00,000Z",
        "20191130T234500Z",
        "20191201T014500+0200",
    ] {
        assert_eq!(convert_datetime(&json!(text)), Ok(json!("2019-11-30T23:45:00.000Z")), "{text}");
    }
}

#[test]
fn a_datetime_with_text_that_could_change_its_meaning_is_refused() {
    for time in [
        "11:45:00 PM",
        "11:45 PM",
        "23:45:00 CST",
        "23:45:61",
        "24:01",
        "23",
        "2345",
        "23:45+01 UTC",
        "23:45Zx",
    ] {
        assert!(convert_datetime(&json!(format!("2019-11-30 {time}"))).is_err(), "{time}");
    }
    for text in ["20191130", "20191130T23450", "2019-11-31", "30/11/2019"] {
        assert!(convert_datetime(&json!(text)).is_err(), "{text}");
    }
}

#[test]
fn a_fraction_that_a_float_cannot_hold_is_no_integer() {
    let schema = SchemaUpdate::from_json(&json!({"id": "uint", "vector": "[1]f32", "size": "int"})).unwrap();
    let mut request = WriteRequest { schema, ..Default::default() };
    let outcome = Value::parse_float("4503599627370497.5").and_then(|value| {
        request.upserts.try_push(1.into(), &[1.0], [("size", value)].into_iter().collect())?;
        request.conform(None)
    });
    outcome.expect_err("an int has no fraction");
}

#[test]
fn only_a_number_that_loses_its_fraction_is_a_rounded_float() {
    let integers =
        ["0.0", "-0.000e-999", "7.000", "1.5e1", "+150E-1", "1500.0e-2", ".5e+1", "70.", "0e99999999999"];
    let fractions = ["2251799813685248.25", "0.99999999999999999999", "-1e-400", "1e-99999999999999999999"];
    let scaled_fractions = ["45035996273704975e-1", "450359962737049750E-2", "4.5035996273704975e+15"];
    for text in integers.into_iter().chain(["0.1", "15e-1"]) {
        assert_eq!(Value::parse_float(text).unwrap(), Value::Float(text.parse().unwrap()), "{text}");
    }
    for text in fractions.into_iter().chain(scaled_fractions) {
        assert_eq!(Value::parse_float(text).unwrap(), Value::RoundedFloat(text.parse().unwrap()), "{text}");
    }
}
