//! The value of `--datetime-format`.

use anyhow::{Context, bail, ensure};
use chrono::format::{Fixed, Item, Numeric, Pad, Parsed, StrftimeItems};
use chrono::{DateTime, NaiveTime, Utc};
use pagevec_index::Value;

const EXAMPLE: &str = "an example is '%m/%d/%Y %I:%M %p'";

/// A form in which datetimes are written.
#[derive(Clone, Debug)]
pub struct DatetimeFormat {
    text: String,
    items: Vec<Item<'static>>,
    /// Whether it has no separator, like `%Y%m%d`. A file can then store its values as numbers.
    pub is_numeric: bool,
}

/// Returns `None` if one of `items` can only be parsed.
fn format_datetime(items: &[Item], time: DateTime<Utc>) -> Option<String> {
    let mut text = String::new();
    time.format_with_items(items.iter()).write_to(&mut text).ok()?;
    Some(text)
}

fn has_only_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

impl DatetimeFormat {
    /// Parses a strftime pattern, or `rfc2822`. It refuses the specifiers that chrono would misread silently.
    pub fn parse_flag(text: &str) -> anyhow::Result<Self> {
        if text == "rfc2822" {
            return Ok(Self {
                text: text.into(),
                items: vec![Item::Fixed(Fixed::RFC2822)],
                is_numeric: false,
            });
        }
        // In Python, %f is a fraction. In chrono, it is a number of nanoseconds.
        let items = StrftimeItems::new(&text.replace(".%f", "%.f")).parse_to_owned();
        let items = items.ok().with_context(|| format!("it has an unknown % specifier; {EXAMPLE}"))?;
        let mut has_year = false;
        for item in &items {
            match item {
                Item::Fixed(Fixed::TimezoneName) => {
                    bail!(
                        "%Z is not supported, because names of zones are ambiguous; use %z, or the text UTC"
                    )
                }
                Item::Numeric(Numeric::Nanosecond, _) => bail!("%f must follow a point"),
                Item::Numeric(Numeric::Year | Numeric::YearMod100 | Numeric::Timestamp, _)
                | Item::Fixed(Fixed::RFC3339) => has_year = true,
                _ => {}
            }
        }
        ensure!(has_year, "expected a strftime pattern with a year, or rfc2822; {EXAMPLE}");
        let is_numeric =
            format_datetime(&items, DateTime::UNIX_EPOCH).is_some_and(|text| has_only_digits(&text));
        Ok(Self { text: text.into(), items, is_numeric })
    }

    /// Returns whether `field` is wide enough for the item at `index`. chrono takes each width as a maximum.
    fn has_full_width(&self, index: usize, field: &str) -> bool {
        let is_number = |index: usize| matches!(self.items.get(index), Some(Item::Numeric(..)));
        let digit_count = field.bytes().filter(u8::is_ascii_digit).count();
        match &self.items[index] {
            // %Y would read 01/31/19 as a day of the year 19.
            Item::Numeric(Numeric::Year | Numeric::IsoYear, _) => digit_count == 4,
            Item::Numeric(Numeric::YearMod100, _) => digit_count == 2,
            // Only the widths divide adjacent fields: %H%M would read 130 as 13:00.
            Item::Numeric(numeric, _) if is_number(index.wrapping_sub(1)) || is_number(index + 1) => {
                let padded_item = Item::Numeric(numeric.clone(), Pad::Zero);
                format_datetime(&[padded_item], DateTime::UNIX_EPOCH)
                    .is_none_or(|text| field.len() >= text.len())
            }
            _ => true,
        }
    }

    /// Returns the Unix milliseconds of `text`, if it has this format. Without an offset it is in UTC.
    fn parse_datetime(&self, text: &str) -> Option<i64> {
        let mut parsed = Parsed::new();
        let mut remainder = text;
        for (index, item) in self.items.iter().enumerate() {
            let start = remainder;
            remainder = chrono::format::parse_and_remainder(&mut parsed, start, [item].into_iter()).ok()?;
            let field = &start[..start.len() - remainder.len()];
            self.has_full_width(index, field).then_some(())?;
        }
        remainder.is_empty().then_some(())?;
        let offset_seconds = parsed.offset().unwrap_or(0);
        let has_time = parsed.hour_mod_12().or(parsed.minute()).is_some() || parsed.timestamp().is_some();
        let local_time = match has_time {
            true => parsed.to_naive_datetime_with_offset(offset_seconds).ok()?,
            false => parsed.to_naive_date().ok()?.and_time(NaiveTime::MIN),
        };
        Some(local_time.and_utc().timestamp_millis() - 1_000 * i64::from(offset_seconds))
    }
}

/// Returns the Unix milliseconds of `text`, if it has any of `formats`. Fails if two of them read it differently.
pub fn parse_formatted_datetime(formats: &[DatetimeFormat], text: &str) -> anyhow::Result<Option<i64>> {
    let mut readings =
        formats.iter().filter_map(|format| Some((format, format.parse_datetime(text.trim())?)));
    let Some((format, time_ms)) = readings.next() else { return Ok(None) };
    if let Some((other, _)) = readings.find(|&(_, other_ms)| other_ms != time_ms) {
        bail!(
            "{text:?} is ambiguous: the values {:?} and {:?} of --datetime-format read it differently",
            format.text,
            other.text
        );
    }
    Ok(Some(time_ms))
}

/// Returns the text of `value`, if it is a number. A whole float has no point, since pandas stores integers with gaps
/// as floats.
pub fn format_number(value: &Value) -> Option<String> {
    match value {
        Value::Int(number) => Some(number.to_string()),
        Value::Uint(number) => Some(number.to_string()),
        Value::Float(number) | Value::RoundedFloat(number) => Some(number.to_string()),
        _ => None,
    }
}

/// Returns whether `text` is a date such as `00/00/0000`, which load files have for a missing one.
pub fn is_zero_date(text: &str) -> bool {
    text.trim().starts_with("00")
        && text.matches('0').count() >= 6
        && text.chars().all(|character| "0/-.: ".contains(character))
}
