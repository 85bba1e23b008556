//! The text forms of a datetime.

use chrono::format::{Parsed, StrftimeItems};
use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime, SecondsFormat};

use super::{InvalidInput, abbreviate_text, ensure_input};

/// Parses an ISO 8601 or SQL date, or date and time, to Unix milliseconds. A time without an offset is in UTC.
pub(super) fn parse_datetime(text: &str) -> Result<i64, InvalidInput> {
    if let Ok(datetime) = DateTime::parse_from_rfc3339(text) {
        return Ok(datetime.timestamp_millis());
    }
    // ISO 8601 also allows a comma before the fraction.
    let normalized = text.trim().replace(',', ".");
    // chrono accepts numbers of any length, and would read 03-04-21 as a day of the year 3.
    let shape = normalized.replace(|character: char| character.is_ascii_digit(), "0");
    let is_basic = shape.starts_with("00000000T000000");
    ensure_input!(
        is_basic || shape.starts_with("0000-"),
        "expected an ISO 8601 datetime that starts with YYYY-MM-DD, got {:?}",
        abbreviate_text(text)
    );
    let local_time = match is_basic {
        true => NaiveDateTime::parse_and_remainder(&normalized, "%Y%m%dT%H%M%S%.f").ok(),
        false => parse_local_time(&normalized),
    };
    let ms = local_time.and_then(|(time, zone)| {
        Some(time.and_utc().timestamp_millis() - 1_000 * i64::from(parse_offset_seconds(zone.trim_start())?))
    });
    ms.ok_or_else(|| {
        InvalidInput::new(format!(
            "expected an ISO 8601 datetime, got {:?}; the form is 2020-12-31, optionally followed by a time such as \
             23:59:59 and an offset such as +01:00",
            abbreviate_text(text)
        ))
    })
}

/// Returns whether [`parse_datetime`] rounds the valid `text` down. chrono ignores the digits beyond nanoseconds.
pub(super) fn has_submilliseconds(text: &str) -> bool {
    let fraction = text.split_once(['.', ',']).map_or("", |(_, fraction)| fraction);
    fraction.bytes().take_while(u8::is_ascii_digit).skip(3).any(|digit| digit != b'0')
}

/// Returns whether the digits of `number` are a valid `YYYYMMDDhhmmss`. As Unix milliseconds, those are after the year 2286.
pub(super) fn has_datetime_digits(number: i64) -> bool {
    number >= 10_000_000_000_000 && NaiveDateTime::parse_from_str(&number.to_string(), "%Y%m%d%H%M%S").is_ok()
}

/// Returns the date and time that start `text`, and the remainder.
fn parse_local_time(text: &str) -> Option<(NaiveDateTime, &str)> {
    let (date, remainder) = NaiveDate::parse_and_remainder(text, "%Y-%m-%d").ok()?;
    if remainder.is_empty() {
        return Some((date.and_time(NaiveTime::MIN), remainder));
    }
    let remainder = remainder.strip_prefix(['T', ' '])?;
    let parse_time = |format| NaiveTime::parse_and_remainder(remainder, format).ok();
    let (time, zone) = parse_time("%H:%M:%S%.f").or_else(|| parse_time("%H:%M"))?;
    Some((date.and_time(time), zone))
}

/// Other names of zones are ambiguous: CST has three meanings.
fn parse_offset_seconds(zone: &str) -> Option<i32> {
    if ["", "UTC", "GMT", "+0000 UTC"].contains(&zone) {
        return Some(0);
    }
    let mut parsed = Parsed::new();
    chrono::format::parse(&mut parsed, zone, StrftimeItems::new("%#z")).ok()?;
    Some(parsed.to_fixed_offset().ok()?.local_minus_utc())
}

pub(super) fn format_datetime(ms: i64) -> String {
    DateTime::from_timestamp_millis(ms)
        .map_or_else(|| ms.to_string(), |datetime| datetime.to_rfc3339_opts(SecondsFormat::Millis, true))
}
