//! Seeded ES|QL queries. The reference has a `LIMIT` of all rows before its stages, so none of them is pushed into a search.

use serde_json::{Value, json};

use crate::documents::{DAY, format_time};
use crate::queries::{Generator, NUMBER_FIELDS, Request, STRING_FIELDS, convert_to_text};

fn quote_text(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n"))
}

impl Generator<'_> {
    fn generate_comparison(&mut self) -> String {
        let operator = self.choose(&["==", "==", "==", "!=", "<", "<=", ">", ">="]);
        let (string_field, number_field) =
            (self.choose(&STRING_FIELDS[..6]), self.choose(&NUMBER_FIELDS[..3]));
        let text = quote_text(&convert_to_text(&self.choose_value(string_field)));
        let number = Some(self.choose_value(number_field)).filter(Value::is_number).unwrap_or(json!(404));
        let (start_time, end_time) = self.choose_time_range();
        let time = quote_text(&format_time(self.choose(&[start_time, end_time, self.document.time])));
        match self.random.u8(..14) {
            0..3 => format!("{string_field} {operator} {text}"),
            3..6 => format!("{number_field} {operator} {number}"),
            6 => format!("@timestamp {operator} {time}"),
            7 => format!("created {operator} {}", quote_text(&format_time(start_time - DAY))),
            8 => format!("{string_field} IN ({text}, \"task\", \"404\")"),
            9 => format!("{number_field} IN ({number}, 500)"),
            10 => format!("message LIKE \"*{}*\"", self.choose_substring("message")),
            11 => format!(
                "{} IS {}NULL",
                self.choose(&[string_field, number_field, "created"]),
                self.choose(&["", "NOT "])
            ),
            12 => format!("STARTS_WITH({string_field}, \"{}\")", self.choose_substring(string_field)),
            _ => format!("cached == {}", self.random.bool()),
        }
    }

    fn generate_condition(&mut self) -> String {
        let [first, second] = [(); 2].map(|()| self.generate_comparison());
        match self.random.u8(..8) {
            0 => format!("NOT ({first})"),
            1 => format!("{first} OR {second}"),
            2 => format!("{first} AND {second}"),
            _ => first,
        }
    }

    fn generate_statistics(&mut self) -> String {
        let (string_field, number_field) =
            (self.choose(&STRING_FIELDS[..6]), self.choose(&NUMBER_FIELDS[..3]));
        let aggregate = match self.random.u8(..8) {
            0 => format!("COUNT_DISTINCT({string_field})"),
            1 => format!(
                "{}({})",
                self.choose(&["MIN", "MAX"]),
                self.choose(&[number_field, "created", "@timestamp", "host"])
            ),
            2 => format!("{}(duration)", self.choose(&["SUM", "AVG"])),
            3 => format!("COUNT({})", self.choose(&[string_field, number_field])),
            4 => format!("COUNT(*) WHERE {}", self.generate_comparison()),
            _ => "COUNT(*)".to_owned(),
        };
        let bucket = format!("BUCKET(@timestamp, 1 {})", if self.target == "old" { "day" } else { "minute" });
        let keys = match self.random.u8(..8) {
            0 => return format!("STATS value = {aggregate}"),
            1 | 2 => vec![bucket],
            3 => vec![bucket, string_field.to_owned()],
            4 => vec!["level".to_owned(), "status".to_owned()],
            5 => vec![self.choose(&["CATEGORIZE(message)", "TO_UPPER(level)", number_field]).to_owned()],
            _ => vec![string_field.to_owned()],
        };
        let names = &["first_key", "second_key"][..keys.len()];
        let groups = Vec::from_iter(names.iter().zip(&keys).map(|(name, key)| format!("{name} = {key}")));
        format!("STATS value = {aggregate} BY {} | SORT {} | LIMIT 50", groups.join(", "), names.join(", "))
    }

    pub fn generate_esql_request(&mut self) -> Request {
        let mut source = format!("FROM {}", self.target);
        // A full-text function must precede the `LIMIT`.
        if self.draw_percent(15) {
            source += &format!(" | WHERE QSTR({})", quote_text(&quote_text(&self.choose_words("message"))));
        }
        let mut stages = Vec::new();
        if self.draw_percent(40) {
            stages.push(format!(
                "WHERE @timestamp >= {}",
                quote_text(&format_time(self.choose_time_range().0))
            ));
        }
        if self.draw_percent(75) {
            stages.push(format!("WHERE {}", self.generate_condition()));
        }
        stages.push(match self.random.u8(..10) {
            0 => "GROK message \"%{URIPATH:path} took %{INT:took:int}ms\" | STATS value = MAX(took), count = COUNT(path)".to_owned(),
            1..4 => {
                let field = self.choose(&["@timestamp", "created", "duration", "user", "pod", "tags"]);
                let order = self.choose(&["DESC", "ASC", "DESC NULLS LAST", "ASC NULLS FIRST"]);
                format!("SORT {field} {order}, number | LIMIT 10 | KEEP {field}, number, level")
            }
            _ => self.generate_statistics(),
        });
        let [body, reference_body] = ["", "LIMIT 10000 | "]
            .map(|limit| json!({"query": format!("{source} | {limit}{}", stages.join(" | "))}));
        Request { path: "/_query".to_owned(), body, reference_body }
    }
}
