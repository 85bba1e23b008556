//! String ids and attributes like those of a legal archive, as functions of the row index.

use serde::Serialize;

use crate::generator::hash_counter;

const DOCUMENT_ROW_COUNT: u64 = 8;
const TEXT_BYTES: usize = 1500;
const TAGS: [&str; 4] = ["responsive", "confidential", "reviewed", "produced"];

/// Six attributes that the consecutive rows of a document share, and 1,500 bytes of text per row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ArchiveAttributes {
    /// 32 hexadecimal digits.
    pub document_id: String,
    /// One of 500.
    pub matter: String,
    /// One of 2,000.
    pub custodian: String,
    /// Seconds since the Unix epoch, within ten years.
    pub date: u64,
    pub privileged: bool,
    /// Up to two.
    pub tags: Vec<&'static str>,
    pub text: String,
}

impl ArchiveAttributes {
    pub fn generate(row_index: u64) -> Self {
        let draw = |field: u64| hash_counter(field << 56, row_index / DOCUMENT_ROW_COUNT);
        let text_key = hash_counter(7 << 56, row_index);
        let bytes = (0..).flat_map(|index| hash_counter(text_key, index).to_le_bytes());
        let to_character = |byte: u8| if byte % 32 < 26 { char::from(b'a' + byte % 32) } else { ' ' };
        Self {
            document_id: format!("{:016x}{:016x}", draw(0), draw(1)),
            matter: format!("matter-{:04}", draw(2) % 500),
            custodian: format!("custodian-{:04}", draw(3) % 2000),
            date: 1_400_000_000 + draw(4) % 315_360_000,
            privileged: draw(5) % 20 == 0,
            tags: TAGS[(draw(6) % 3) as usize..][..(draw(8) % 3) as usize].to_vec(),
            text: bytes.take(TEXT_BYTES).map(to_character).collect(),
        }
    }
}

/// Returns a 42-byte id. Those of one document share a prefix, and documents sort in random order.
pub fn format_archive_id(row_index: u64) -> String {
    format!("docs/{:016x}/{row_index:020}", hash_counter(0, row_index / DOCUMENT_ROW_COUNT))
}

/// The inverse of [`format_archive_id`].
pub fn parse_archive_id(id: &str) -> Option<u64> {
    id.rsplit_once('/')?.1.parse().ok().filter(|&row_index| format_archive_id(row_index) == id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_round_trip_and_rows_have_the_documented_sizes() {
        for row_index in [0, 7, 8, u64::MAX] {
            let id = format_archive_id(row_index);
            assert_eq!((id.len(), parse_archive_id(&id)), (42, Some(row_index)));
            assert_eq!(parse_archive_id(&id[1..]), None);
            assert_eq!(ArchiveAttributes::generate(row_index).text.len(), 1500);
        }
    }
}
