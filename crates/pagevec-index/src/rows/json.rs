//! The JSON form of ids, values, schemas and filters, as in the HTTP API.

use serde_json::{Map, Value as Json, json};

use super::datetime::format_datetime;
use super::limits::MAX_FILTER_DEPTH;
use super::{
    AttributeSchema, DisabledOption, Filter, ID_FIELD, InvalidInput, Operator, RowId, Schema, SchemaUpdate,
    TextCondition, TextOptions, VECTOR_FIELD, Value, abbreviate_text, ensure_input,
};

fn describe_mismatch(expected: &str, actual: &Json) -> InvalidInput {
    let actual = Value::decode_rounded_float(actual).map_or_else(|| abbreviate_text(actual), abbreviate_text);
    InvalidInput::new(format!("expected {expected}, got {actual}"))
}

impl RowId {
    /// Parses an integer or string id. Validation against the schema turns a string into a UUID.
    pub fn from_json(json: &Json) -> Result<Self, InvalidInput> {
        let id = json.as_u64().map(Self::Integer).or_else(|| json.as_str().map(Self::from));
        id.ok_or_else(|| describe_mismatch("an unsigned integer or a string as id", json))
    }

    pub fn to_json(&self) -> Json {
        Value::from(self.clone()).to_json()
    }
}

impl Value {
    /// Parses a scalar or an array of scalars. `null` gives `None`.
    pub fn from_json(json: &Json) -> Result<Option<Self>, InvalidInput> {
        match json {
            Json::Null => Ok(None),
            Json::Array(elements) if Self::decode_rounded_float(json).is_none() => {
                Ok(Some(Self::Array(elements.iter().map(Self::parse_scalar).collect::<Result<_, _>>()?)))
            }
            scalar => Self::parse_scalar(scalar).map(Some),
        }
    }

    fn parse_scalar(json: &Json) -> Result<Self, InvalidInput> {
        (json.as_str().map(Self::from))
            .or_else(|| json.as_i64().map(Self::Int))
            .or_else(|| json.as_u64().map(Self::Uint))
            .or_else(|| json.as_f64().map(Self::Float))
            .or_else(|| json.as_bool().map(Self::Bool))
            .or_else(|| Self::decode_rounded_float(json))
            .ok_or_else(|| describe_mismatch("a string, a number or a boolean", json))
    }

    /// Like [`Self::parse_float`], but returns the input of [`Self::from_json`]. A JSON number cannot represent
    /// [`Self::RoundedFloat`], so that becomes `[{}, number]`, which is no valid value and needs little memory.
    pub fn parse_float_to_json(text: &str) -> Result<Json, InvalidInput> {
        Ok(match Self::parse_float(text)? {
            Self::RoundedFloat(number) => json!([{}, number]),
            value => value.to_json(),
        })
    }

    /// Returns the [`Self::RoundedFloat`] that `json` represents, if any. See [`Self::parse_float_to_json`].
    pub fn decode_rounded_float(json: &Json) -> Option<Self> {
        match json.as_array()?.as_slice() {
            [Json::Object(fields), number] if fields.is_empty() && number.is_f64() => {
                number.as_f64().map(Self::RoundedFloat)
            }
            _ => None,
        }
    }

    pub fn to_json(&self) -> Json {
        match self {
            Self::Bool(value) => json!(value),
            Self::Int(value) => json!(value),
            Self::Uint(value) => json!(value),
            Self::Float(value) | Self::RoundedFloat(value) => json!(value),
            Self::Text(value) => json!(value),
            Self::Uuid(value) => json!(value.to_string()),
            Self::Datetime(ms) => json!(format_datetime(*ms)),
            Self::Array(elements) => elements.iter().map(Self::to_json).collect(),
        }
    }
}

impl Filter {
    /// Parses `[attribute, operator, value]`, `["And", [filters]]`, `["Or", [filters]]` or `["Not", filter]`.
    pub fn from_json(json: &Json) -> Result<Self, InvalidInput> {
        parse_filter(json, 1).map_err(|error| error.with_context("filter"))
    }
}

fn parse_filter(json: &Json, depth: usize) -> Result<Filter, InvalidInput> {
    ensure_input!(depth <= MAX_FILTER_DEPTH, "nesting exceeds the depth limit of {MAX_FILTER_DEPTH}");
    let parse_children = |children: &[Json]| {
        children.iter().map(|child| parse_filter(child, depth + 1)).collect::<Result<_, _>>()
    };
    match json.as_array().map(Vec::as_slice) {
        Some([name, Json::Array(children)]) if name == "And" => parse_children(children).map(Filter::And),
        Some([name, Json::Array(children)]) if name == "Or" => parse_children(children).map(Filter::Or),
        Some([name, child]) if name == "Not" => Ok(!parse_filter(child, depth + 1)?),
        Some([Json::String(attribute), Json::String(operator), operand, options @ ..])
            if options.len() <= 1 && TextCondition::OPERATOR_NAMES.contains(&operator.as_str()) =>
        {
            TextCondition::parse_filter(attribute, operator, operand, options.first().unwrap_or(&Json::Null))
                .map_err(|error| {
                    error.with_context(format_args!("{operator} on {:?}", abbreviate_text(attribute)))
                })
        }
        Some([Json::String(attribute), Json::String(operator), operand]) => {
            let operator: Operator = operator.parse()?;
            let value = Value::from_json(operand).map_err(|error| {
                error.with_context(format_args!("attribute {:?}", abbreviate_text(attribute)))
            })?;
            Ok(Filter::Compare { attribute: attribute.clone(), operator, value })
        }
        _ => Err(describe_mismatch(
            r#"[attribute, operator, value], ["And", [filters]], ["Or", [filters]] or ["Not", filter]"#,
            json,
        )),
    }
}

impl SchemaUpdate {
    /// Parses a map from field name to a type name or to `{"type": name, "filterable": bool, ...}`. The `id` and
    /// `vector` entries give the id type and the dimension. The metric is not part of this form.
    pub fn from_json(json: &Json) -> Result<Self, InvalidInput> {
        let mut update = Self::default();
        for (name, entry) in json.as_object().ok_or_else(|| describe_mismatch("an object as schema", json))? {
            update
                .parse_entry(name, entry)
                .map_err(|error| error.with_context(format_args!("schema of {:?}", abbreviate_text(name))))?;
        }
        Ok(update)
    }

    fn parse_entry(&mut self, name: &str, entry: &Json) -> Result<(), InvalidInput> {
        let mut filterable = true;
        let mut is_partition_key = false;
        let mut text = TextOptions::default();
        let is_attribute = name != ID_FIELD && name != VECTOR_FIELD;
        for (option, value) in entry.as_object().into_iter().flatten() {
            match (option.as_str(), value) {
                ("type", _) | (_, Json::Null) => {}
                ("filterable", &Json::Bool(enabled)) if enabled || name != ID_FIELD => filterable = enabled,
                ("ann", Json::Bool(true)) if name == VECTOR_FIELD => {}
                ("full_text_search" | "regex" | "glob" | "fuzzy", Json::Bool(false)) => {}
                ("full_text_search", _) if is_attribute => {
                    text.parse_analyzer(value).map_err(|error| error.with_context(option))?;
                }
                ("partition_key", &Json::Bool(enabled)) if is_attribute => is_partition_key = enabled,
                ("glob", Json::Bool(true)) if is_attribute => text.glob = true,
                ("regex", Json::Bool(true)) if is_attribute => text.regex = true,
                _ => {
                    let (option, value) = (abbreviate_text(option), abbreviate_text(value));
                    return Err(InvalidInput::new(format!(
                        "option {option:?} with value {value} is not supported"
                    )));
                }
            }
        }
        let type_name = entry.as_str().or_else(|| entry.get("type")?.as_str());
        let type_name =
            type_name.ok_or_else(|| describe_mismatch(r#"a type name or {"type": name}"#, entry))?;
        match name {
            ID_FIELD => self.id_type = Some(type_name.parse()?),
            VECTOR_FIELD => self.dimension = Some(parse_vector_type(type_name)?),
            _ => {
                text.has_default_filterable =
                    !text.is_empty() && !is_partition_key && entry["filterable"].is_null();
                let attribute = AttributeSchema {
                    attribute_type: type_name.parse()?,
                    filterable,
                    is_partition_key,
                    text,
                };
                self.attributes.insert(name.to_owned(), attribute);
                self.disabled_options
                    .extend(DisabledOption::list_declared(entry).map(|option| (name.to_owned(), option)));
            }
        }
        Ok(())
    }

    /// The inverse of [`Self::from_json`].
    pub fn to_json(&self) -> Json {
        let mut fields = Map::new();
        if let Some(id_type) = self.id_type {
            fields.insert(ID_FIELD.to_owned(), json!({"type": id_type.to_string()}));
        }
        if let Some(dimension) = self.dimension {
            fields.insert(VECTOR_FIELD.to_owned(), json!({"type": format!("[{dimension}]f32"), "ann": true}));
        }
        for (name, attribute) in &self.attributes {
            let mut entry = json!({"type": attribute.attribute_type.to_string()});
            if !attribute.text.has_default_filterable {
                entry["filterable"] = attribute.filterable.into();
            }
            if attribute.is_partition_key {
                entry["partition_key"] = true.into();
            }
            attribute.text.write_json(&mut entry);
            fields.insert(name.clone(), entry);
        }
        Json::Object(fields)
    }
}

fn parse_vector_type(type_name: &str) -> Result<usize, InvalidInput> {
    let dimension = type_name.strip_prefix('[').and_then(|rest| rest.strip_suffix("]f32")?.parse().ok());
    dimension.ok_or_else(|| describe_mismatch("a vector type of the form [768]f32", &json!(type_name)))
}

impl Schema {
    /// The form that [`SchemaUpdate::from_json`] parses.
    pub fn to_json(&self) -> Json {
        SchemaUpdate::from(self.clone()).to_json()
    }
}
