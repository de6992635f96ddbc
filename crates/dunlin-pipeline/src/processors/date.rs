//! `date`.

use dunlin_core::{Result, format_error};
use dunlin_date::{DateFormat, LogDateFormat, TimeZone, parse_time_zone};
use dunlin_json::{Node, ObjectReader};

use super::{Compiler, FieldPair, Transform};
use crate::document::{Document, create_field_error};
use crate::removal::Removals;
use crate::template::Template;
use crate::value::Value;

const DEFAULT_OUTPUT_FORMAT: &str = "yyyy-MM-dd'T'HH:mm:ss.SSSXXX";
const STEPS_PER_FORMAT: usize = 128;
/// The years 0 to 9999, in seconds since the epoch.
const VALID_SECONDS: std::ops::Range<i128> = -62_167_219_200..253_402_300_800;

enum Zone {
    Fixed(TimeZone),
    Template(Template),
}

pub(super) struct Date {
    fields: FieldPair,
    formats: Vec<LogDateFormat>,
    zone: Zone,
    output_format: DateFormat,
    has_own_output_format: bool,
}

fn read_zone(node: Node) -> Result<Zone> {
    match node.read_text()? {
        name if name.contains("{{") => Template::read(node).map(Zone::Template),
        name => node.locate_error(parse_time_zone(name)).map(Zone::Fixed),
    }
}

impl Transform for Date {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        if let Some(node) = options.take_node("locale")
            && !matches!(
                node.read_text()?.to_lowercase().split(['-', '_']).next(),
                Some("en" | "english" | "root")
            )
        {
            return Err(node.create_unsupported_error("a locale other than English"));
        }
        let node = options.require_node("formats")?;
        let formats = node.read_list(|node| node.locate_error(LogDateFormat::parse(node.read_text()?)))?;
        let output_format = options.take_value("output_format", Node::read_text)?;
        Ok(Self {
            has_own_output_format: output_format.is_some(),
            fields: FieldPair::take_with_default_target(options, "@timestamp")?,
            formats,
            zone: options.take_value("timezone", read_zone)?.unwrap_or(Zone::Fixed(TimeZone::UTC)),
            output_format: DateFormat::parse(output_format.unwrap_or(DEFAULT_OUTPUT_FORMAT))?,
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        self.fields.record_overwrite(removals);
        // The format may omit a part, such as the day of a birth date.
        if self.has_own_output_format && self.fields.target.get_literal() != Some("@timestamp") {
            removals.record_target(self.fields.target.get_literal());
        }
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let (path, text) = match self.fields.source.copy_value(document)? {
            Some((path, Value::String(text) | Value::Number(text))) => (path, text),
            Some((path, _)) => return Err(create_field_error(path, "is neither a string nor a number")),
            None => return Ok(()),
        };
        let zone = match &self.zone {
            Zone::Fixed(zone) => zone,
            Zone::Template(template) => &parse_time_zone(template.render_text(document)?).map_err(|_| {
                format_error!(InvalidArgument, "[{:.255}] gives an unknown time zone", template.get_source())
            })?,
        };
        document.budget.charge_steps(self.formats.len() * (STEPS_PER_FORMAT + text.len()))?;
        let parse_date = |format: &LogDateFormat| format.parse_date(text, zone, document.current_year);
        let is_valid = |nanoseconds: &i128| VALID_SECONDS.contains(&nanoseconds.div_euclid(1_000_000_000));
        let nanoseconds = self.formats.iter().filter_map(parse_date).find(is_valid);
        let nanoseconds =
            nanoseconds.ok_or_else(|| create_field_error(path, "matches none of the date formats"))?;
        let mut output = String::with_capacity(32);
        self.output_format.write_nanoseconds(&mut output, nanoseconds, zone);
        let output = document.store_text(output)?;
        self.fields.set_target(document, Value::String(output))
    }
}
