//! `convert`, and the conversions of grok's captures.

use std::net::IpAddr;

use dunlin_core::Result;
use dunlin_json::ObjectReader;
use dunlin_pattern::CaptureType;

use super::{Compiler, FieldPair, Transform};
use crate::document::{Document, create_field_error};
use crate::removal::Removals;
use crate::value::{Value, store_text};

/// The first conversion that succeeds applies.
const CONVERSIONS: [(&str, &[CaptureType]); 8] = [
    ("integer", &[CaptureType::Integer]),
    ("long", &[CaptureType::Long]),
    ("float", &[CaptureType::Float]),
    ("double", &[CaptureType::Double]),
    ("boolean", &[CaptureType::Boolean]),
    ("string", &[CaptureType::String]),
    ("ip", &[CaptureType::String]),
    (
        "auto",
        &[
            CaptureType::Boolean,
            CaptureType::Long,
            CaptureType::Float,
            CaptureType::Double,
            CaptureType::String,
        ],
    ),
];

fn parse_integer(text: &str) -> Option<i64> {
    match text.split_once("0x").filter(|_| text.starts_with(['0', '-'])) {
        Some((sign @ ("" | "-"), digits)) if !digits.starts_with(['+', '-']) => {
            i64::from_str_radix(&[sign, digits].concat(), 16).ok()
        }
        _ => text.parse().ok(),
    }
}

pub(super) fn convert_text<'a>(
    text: &'a str,
    target_type: CaptureType,
    document: &Document<'a>,
) -> Option<Value<'a>> {
    let number = match target_type {
        CaptureType::String => return Some(Value::String(text)),
        CaptureType::Boolean => return text.to_ascii_lowercase().parse().ok().map(Value::Boolean),
        // Most are already in the form of JSON.
        CaptureType::Integer | CaptureType::Long if matches!(text.as_bytes(), [b'1'..=b'9', rest @ ..] if rest.len() < 9 && rest.iter().all(u8::is_ascii_digit)) =>
        {
            return Some(Value::Number(text));
        }
        CaptureType::Integer => i32::try_from(parse_integer(text)?).ok()?.to_string(),
        CaptureType::Long => parse_integer(text)?.to_string(),
        CaptureType::Float => {
            format!("{:?}", text.trim_ascii().parse().ok().filter(|number: &f32| number.is_finite())?)
        }
        CaptureType::Double => {
            format!("{:?}", text.trim_ascii().parse().ok().filter(|number: &f64| number.is_finite())?)
        }
    };
    Some(Value::Number(store_text(document.arena, number)))
}

pub(super) struct Convert {
    fields: FieldPair,
    type_name: String,
    target_types: &'static [CaptureType],
}

impl Transform for Convert {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        let node = options.require_node("type")?;
        Ok(Self {
            fields: FieldPair::take_from(options)?,
            type_name: node.read_text()?.to_lowercase(),
            target_types: node.read_choice(&CONVERSIONS)?,
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        self.fields.record_overwrite(removals);
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        self.fields.convert_elements(document, |document, path, value| {
            let text = match value {
                Value::String(text) => text,
                _ if self.type_name == "auto" => return Ok(value.clone()),
                Value::Null => return Err(create_field_error(path, "has a null element")),
                _ => document.store_text(value.to_string())?,
            };
            let value =
                self.target_types.iter().find_map(|&target_type| convert_text(text, target_type, document));
            value.filter(|_| self.type_name != "ip" || text.parse::<IpAddr>().is_ok()).ok_or_else(|| {
                create_field_error(path, format_args!("cannot be converted to [{}]", self.type_name))
            })
        })
    }
}
