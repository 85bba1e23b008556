//! Encodes [`AnalyzerOptions`] as a map, which omits revision 0.
//!
//! Release 0.3.0 refuses an unknown field here, and must still read the attributes of revision 0. A derived encoding
//! cannot omit a field, because some messages between nodes are positional.

use std::fmt;

use serde::de::{Error as _, MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::AnalyzerOptions;

macro_rules! define_encoding {
    ($($field:ident),*) => {
        const FIELD_NAMES: &[&str] = &[$(stringify!($field),)* "revision"];

        impl Serialize for AnalyzerOptions {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let Self { $($field,)* revision } = self;
                let mut map = serializer.serialize_map(Some(FIELD_NAMES.len() - usize::from(*revision == 0)))?;
                $(map.serialize_entry(stringify!($field), $field)?;)*
                if *revision > 0 {
                    map.serialize_entry("revision", revision)?;
                }
                map.end()
            }
        }

        impl<'de> Visitor<'de> for OptionsVisitor {
            type Value = AnalyzerOptions;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a map of analyzer options")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
                let mut options = AnalyzerOptions { revision: 0, ..AnalyzerOptions::default() };
                while let Some(name) = map.next_key::<String>()? {
                    match name.as_str() {
                        $(stringify!($field) => options.$field = map.next_value()?,)*
                        "revision" => options.revision = map.next_value()?,
                        other => return Err(A::Error::unknown_field(other, FIELD_NAMES)),
                    }
                }
                Ok(options)
            }
        }
    };
}

struct OptionsVisitor;

define_encoding!(language, stemming, remove_stopwords, case_sensitive, ascii_folding, max_token_length);

impl<'de> Deserialize<'de> for AnalyzerOptions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(OptionsVisitor)
    }
}
