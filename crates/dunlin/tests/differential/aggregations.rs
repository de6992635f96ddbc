//! Seeded aggregations.

use serde_json::{Value, json};

use crate::queries::{Generator, NUMBER_FIELDS, STRING_FIELDS, TIME_ZONES};

impl Generator<'_> {
    fn choose_key_field(&mut self) -> String {
        match self.random.u8(..10) {
            0..6 => {
                let path = self.choose(&STRING_FIELDS);
                self.choose_keyword_name(path)
            }
            6..9 => self.choose(&NUMBER_FIELDS).to_owned(),
            _ => self.choose(&["created", "cached", "_index"]).to_owned(),
        }
    }

    fn generate_interval(&mut self, field: &str) -> Value {
        let has_days = matches!(self.target, "old" | "*") || field == "created";
        let (key, interval) = match has_days {
            true => self.choose(&[
                ("calendar_interval", "1d"),
                ("calendar_interval", "1M"),
                ("calendar_interval", "1h"),
                ("fixed_interval", "90m"),
            ]),
            false => self.choose(&[
                ("fixed_interval", "1m"),
                ("fixed_interval", "5m"),
                ("fixed_interval", "7s"),
                ("calendar_interval", "1d"),
            ]),
        };
        json!({"field": field, key: interval, "time_zone": self.choose(&TIME_ZONES)})
    }

    pub fn generate_date_histogram(&mut self, field: &str) -> Value {
        let mut options = self.generate_interval(field);
        // Some dates are centuries apart.
        options["min_doc_count"] = u8::from(self.target != "hot" || field == "created").into();
        options["offset"] = self.choose(&["0s", "0s", "0s", "+30s", "-3m"]).into();
        json!({"date_histogram": options})
    }

    fn generate_terms(&mut self) -> Value {
        let mut options = json!({"field": self.choose_key_field(), "size": self.choose(&[2, 5, 30])});
        match self.random.u8(..10) {
            0 => options["order"] = json!({"_key": self.choose(&["asc", "desc"])}),
            1 => options["order"] = json!({"_count": "asc"}),
            2 | 3 => options["min_doc_count"] = 0.into(),
            4 => options["missing"] = 404.into(),
            5 => options["exclude"] = json!(["200", "404"]),
            _ => {}
        }
        json!({"terms": options})
    }

    fn generate_metric(&mut self) -> Value {
        let field = self.choose(&NUMBER_FIELDS);
        match self.random.u8(..8) {
            0 => json!({"cardinality": {"field": self.choose_key_field()}}),
            1 => json!({"value_count": {"field": self.choose_key_field()}}),
            2 => json!({"percentiles": {"field": field, "percents": [50, 99]}}),
            3 => json!({self.choose(&["min", "max"]): {"field": self.choose(&["created", "@timestamp"])}}),
            4 => {
                json!({"top_hits": {"size": 2, "_source": false, "sort": [{self.choose(&[field, "@timestamp"]): "desc"}]}})
            }
            _ => json!({self.choose(&["stats", "sum", "max", "avg"]): {"field": field}}),
        }
    }

    pub fn generate_aggregation(&mut self, depth: u32) -> Value {
        let mut aggregation = match self.random.u8(..if depth == 0 { 1 } else { 20 }) {
            0..3 => return self.generate_metric(),
            3..10 => self.generate_terms(),
            10..13 => {
                let field = self.choose(&["@timestamp", "@timestamp", "created"]);
                self.generate_date_histogram(field)
            }
            13 => {
                json!({"histogram": {"field": self.choose(&NUMBER_FIELDS), "interval": 62.5, "min_doc_count": 1}})
            }
            14 => {
                json!({"filters": {"filters": [self.generate_query(1), self.generate_query(0)], "other_bucket": true}})
            }
            15 => {
                json!({"range": {"field": self.choose(&NUMBER_FIELDS), "ranges": [{"to": 204}, {"from": 204, "to": 404.5}]}})
            }
            16 => {
                json!({"multi_terms": {"terms": [{"field": self.choose_key_field()}, {"field": self.choose_key_field()}]}})
            }
            17 if depth == 2 => json!({"composite": {"size": 20, "sources": [
                {"time": {"date_histogram": self.generate_interval("@timestamp")}},
                {"key": {"terms": {"field": self.choose_key_field(), "missing_bucket": true}}},
            ]}}),
            // Four levels start with a pass for each.
            18 if depth == 2 => {
                return (0..4).fold(self.generate_metric(), |child, _| {
                    json!({"terms": {"field": self.choose_key_field(), "size": 2}, "aggs": {"inner": child}})
                });
            }
            _ => match self.random.u8(..4) {
                0 => json!({"categorize_text": {"field": "message", "size": 5}}),
                1 => json!({"significant_terms": {"field": self.choose_keyword_name("host"), "size": 3}}),
                2 => {
                    json!({"auto_date_histogram": {"field": "@timestamp", "time_zone": self.choose(&TIME_ZONES)}})
                }
                _ => json!({"missing": {"field": self.choose_key_field()}}),
            },
        };
        if self.draw_percent(45) {
            aggregation["aggs"] = json!({"inner": self.generate_aggregation(depth - 1)});
        }
        aggregation
    }
}
