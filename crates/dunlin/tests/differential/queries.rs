//! Seeded searches. Their values come from one document, so that conjunctions have matches.

use fastrand::Rng;
use serde_json::{Value, json};

use crate::documents::{Corpus, DAY, Document, MINUTE, SECOND, WORDS, choose_irregular_value, format_time};

pub const STRING_FIELDS: [&str; 7] = ["level", "level", "host", "pod", "trace_id", "tags", "client.ip"];
pub const NUMBER_FIELDS: [&str; 4] = ["status", "duration", "user", "error.code"];
pub const TIME_ZONES: [&str; 5] =
    ["UTC", "America/St_Johns", "America/St_Johns", "Asia/Kolkata", "Europe/Berlin"];

pub struct Request {
    pub path: String,
    pub body: Value,
    /// The same request, in a form that the receiving node does not optimize.
    pub reference_body: Value,
}

pub struct Generator<'a> {
    pub corpus: &'a Corpus,
    pub random: &'a mut Rng,
    pub document: &'a Document,
    /// An index expression that includes `document`.
    pub target: &'static str,
}

pub fn convert_to_text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

impl<'a> Generator<'a> {
    pub fn new(corpus: &'a Corpus, random: &'a mut Rng) -> Self {
        let targets = [
            ("hot", "hot"),
            ("hot", "hot"),
            ("hot", "hot"),
            ("hot", "hot"),
            ("typed", "typed"),
            ("typed", "typed"),
            ("old", "old"),
            ("old", "old"),
            ("small-*", "small"),
            ("small-*", "small"),
            ("small-1", "small-1"),
            ("small-*,typed", "typed"),
            ("small-*,odd-*", "odd"),
            ("*", ""),
            ("filtered", "small-5"),
        ];
        let (target, prefix) = random.choice(targets).unwrap();
        let documents =
            Vec::from_iter(corpus.documents.iter().filter(|document| document.index.starts_with(prefix)));
        Self { corpus, document: random.choice(documents).unwrap(), random, target }
    }

    pub fn choose<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.random.usize(..choices.len())].clone()
    }

    pub fn draw_percent(&mut self, percent: u8) -> bool {
        self.random.u8(..100) < percent
    }

    pub fn choose_value(&mut self, path: &str) -> Value {
        let value = self.document.choose_value(path, self.random).filter(|_| self.draw_percent(92));
        value.unwrap_or_else(|| choose_irregular_value(self.random))
    }

    /// Up to three consecutive words of the value at `path`.
    pub fn choose_words(&mut self, path: &str) -> String {
        let text = convert_to_text(&self.choose_value(path));
        let words = Vec::from_iter(text.split([' ', '/']));
        let start = self.random.usize(..words.len());
        words[start..words.len().min(start + self.choose(&[1, 1, 2, 3]))].join(" ")
    }

    pub fn choose_substring(&mut self, path: &str) -> String {
        let characters =
            Vec::from_iter(self.choose_words(path).chars().filter(|character| character.is_alphanumeric()));
        let start = self.random.usize(..=characters.len() / 3);
        characters[start..].iter().take(self.random.usize(2..9)).collect()
    }

    /// The name under which the whole values at `path` are searched and grouped.
    pub fn choose_keyword_name(&mut self, path: &str) -> String {
        let has_keywords = matches!(self.target, "typed" | "small-1") || self.draw_percent(25);
        if has_keywords { path.to_owned() } else { format!("{path}.keyword") }
    }

    /// Around the time of the document.
    pub fn choose_time_range(&mut self) -> (i64, i64) {
        let span = if self.target == "old" {
            self.choose(&[90 * MINUTE, 2 * DAY, 90 * DAY])
        } else {
            self.choose(&[MINUTE, 6 * MINUTE, 40 * MINUTE])
        };
        let unit = self.choose(&[1, SECOND, MINUTE]);
        let start = (self.document.time - self.random.i64(0..span)) / unit * unit;
        (start, self.document.time + self.choose(&[0, span / 7, span]))
    }

    fn generate_range(&mut self, path: &str, [lower, upper]: [Value; 2]) -> Value {
        let (lower_key, upper_key) = (self.choose(&["gte", "gte", "gt"]), self.choose(&["lte", "lt"]));
        match self.random.u8(..3) {
            0 => json!({"range": {path: {lower_key: lower}}}),
            1 if path != "@timestamp" => json!({"range": {path: {upper_key: upper}}}),
            _ => json!({"range": {path: {lower_key: lower, upper_key: upper}}}),
        }
    }

    fn generate_time_query(&mut self, path: &str) -> Value {
        let (start, end) = self.choose_time_range();
        let start = if path == "created" { start - DAY } else { start };
        let bounds = [start, end]
            .map(|time| if self.draw_percent(80) { json!(format_time(time)) } else { json!(time) });
        self.generate_range(path, bounds)
    }

    fn generate_pattern_query(&mut self) -> Value {
        let path = self.choose(&["level", "host", "message", "tags", "trace_id"]);
        let name = if self.random.bool() { path.to_owned() } else { self.choose_keyword_name(path) };
        let (text, is_caseless) = (self.choose_substring(path), self.random.bool());
        let text = if is_caseless { text.to_uppercase() } else { text };
        let (kind, value) = match self.random.u8(..6) {
            0 => ("prefix", text),
            1 => ("regexp", format!(".*{text}[a-z0-9]*")),
            2 => return json!({"fuzzy": {name: self.choose_words(path)}}),
            3 => return json!({"term": {name: {"value": "TASK", "case_insensitive": true}}}),
            _ => ("wildcard", format!("*{text}*")),
        };
        json!({kind: {name: {"value": value, "case_insensitive": is_caseless}}})
    }

    /// A query that names no field, or a pattern of fields.
    fn generate_word_query(&mut self) -> Value {
        let path =
            self.choose(&["message", "message", "level", "host", "trace_id", "user", "status", "#stream"]);
        let words = match self.random.u8(..3) {
            0 => self.choose(&["refused", "error", "exhausted", "stderr", "quartz"]).to_owned(),
            _ => self.choose_words(path),
        };
        match self.random.u8(..8) {
            0 => {
                let fields = self.choose(&[["error.*"], ["*"], ["tag*"], ["*.keyword"]]);
                json!({"multi_match": {"query": self.choose(&["", "-", &words]), "fields": fields, "zero_terms_query": "all"}})
            }
            1 => {
                let match_type =
                    self.choose(&["best_fields", "most_fields", "cross_fields", "phrase", "phrase_prefix"]);
                json!({"multi_match": {"query": words, "fields": ["mess*", "l*", "tags", "error.*"], "type": match_type}})
            }
            2 => json!({"query_string": {"query": format!("{}*", self.choose_substring(path))}}),
            3 => json!({"simple_query_string": {"query": words}}),
            _ => {
                json!({"query_string": {"query": json!(words).to_string(), "match_fragments": self.draw_percent(25)}})
            }
        }
    }

    fn generate_exact_query(&mut self) -> Value {
        let path = self.choose(&[
            "level", "level", "level", "status", "status", "host", "pod", "trace_id", "user", "cached",
            "tags",
        ]);
        let name =
            if STRING_FIELDS.contains(&path) { self.choose_keyword_name(path) } else { path.to_owned() };
        json!({"term": {name: self.choose_value(path)}})
    }

    fn generate_leaf(&mut self) -> Value {
        match self.random.u8(..20) {
            0..5 => self.generate_exact_query(),
            5..9 => self.generate_word_query(),
            9 | 10 => self.generate_pattern_query(),
            11 | 12 => {
                let path = self.choose(&["status", "duration", "user", "error.code", "host", "pod.keyword"]);
                let value = self.choose_value(path.trim_end_matches(".keyword"));
                let upper = value.as_f64().map_or(value.clone(), |number| json!(number * 1.5));
                self.generate_range(path, [value, upper])
            }
            13 => {
                let path = self.choose(&["created", "created", "@timestamp"]);
                self.generate_time_query(path)
            }
            14 => {
                json!({"exists": {"field": self.choose(&["tags", "error", "error.*", "status", "created", "host.keyword"])}})
            }
            15 => {
                let path = self.choose(&["pod", "trace_id", "user", "status", "created", "client.ip"]);
                let (count, mut values) = (self.choose(&[1, 3, 20]), vec![self.choose_value(path)]);
                for _ in 0..count {
                    values.extend(
                        self.random.choice(&self.corpus.documents).unwrap().choose_value(path, self.random),
                    );
                }
                json!({"terms": {path: values}})
            }
            16 => match self.random.u8(..3) {
                0 => json!({"ids": {"values": [self.document.id, "line-7"]}}),
                1 => json!({"wildcard": {"_index": "*1*"}}),
                _ => {
                    json!({"match_phrase": {"tags": {"query": self.choose(&["task error", "pool slow"]), "slop": 150}}})
                }
            },
            17 => {
                json!({"match_phrase": {"message": {"query": self.choose_words("message"), "slop": self.choose(&[0, 0, 2])}}})
            }
            _ => {
                let query = format!(
                    "{} {}",
                    self.choose_words("message"),
                    self.choose(&["", "", WORDS[0], WORDS[4]])
                );
                json!({"match": {"message": {"query": query, "operator": self.choose(&["or", "and"])}}})
            }
        }
    }

    pub fn generate_query(&mut self, depth: u32) -> Value {
        if depth == 0 || self.draw_percent(55) {
            return self.generate_leaf();
        }
        let mut clauses = json!({});
        for _ in 0..self.random.u8(1..3) {
            let occurrence = self.choose(&["filter", "filter", "must", "should", "must_not"]);
            let count = if occurrence == "should" { 2 } else { 1 };
            clauses[occurrence] = (0..count).map(|_| self.generate_query(depth - 1)).collect();
        }
        json!({"bool": clauses})
    }

    fn add_hit_options(&mut self, body: &mut Value) {
        body["size"] = self.choose(&[1, 5, 20]).into();
        body["_source"] = self.draw_percent(30).into();
        let order = self.choose(&["desc", "desc", "asc"]);
        match self.random.u8(..10) {
            0..2 => {}
            2..7 => body["sort"] = json!([{"@timestamp": order}]),
            _ => {
                let name =
                    self.choose(&["duration", "user", "status", "created", "pod.keyword", "tags.keyword"]);
                body["sort"] =
                    json!([{name: {"order": order, "missing": self.choose(&["_last", "_first"])}}]);
            }
        }
        match (self.random.u8(..8), body["sort"][0].as_object().and_then(|sort| sort.keys().next().cloned()))
        {
            (0, _) => body["collapse"] = json!({"field": self.choose_keyword_name("host")}),
            (1, Some(name)) if name == "@timestamp" => body["search_after"] = json!([self.document.time]),
            (1, Some(name)) => {
                body["search_after"] = json!([self.choose_value(name.trim_end_matches(".keyword"))])
            }
            (2, _) => body["post_filter"] = self.generate_leaf(),
            (4, _) => body["track_scores"] = true.into(),
            (3, _) => body["from"] = 7.into(),
            _ => {}
        }
    }

    pub fn generate_paged_search(&mut self) -> Value {
        let key = self.choose(&["@timestamp", "_doc", "duration", "pod.keyword"]);
        json!({"query": self.generate_query(1), "sort": [{key: self.choose(&["asc", "desc"])}], "_source": false})
    }

    pub fn generate_request(&mut self) -> Request {
        if !matches!(self.target, "*" | "filtered") && self.draw_percent(20) {
            return self.generate_esql_request();
        }
        // A ranked search for few hits skips row groups by their best score.
        if self.draw_percent(6) {
            let body = json!({"query": {"match": {"message": self.choose(&WORDS)}}, "size": self.choose(&[1, 3]), "_source": false});
            return Request { path: format!("/{}/_search", self.target), reference_body: body.clone(), body };
        }
        // Leaves omit the rare keys of recent rows.
        if matches!(self.target, "hot" | "typed") && self.draw_percent(12) {
            let range = json!({"range": {"@timestamp": {"gte": self.corpus.end_time - 30 * MINUTE}}});
            let field =
                if self.draw_percent(30) { "user".to_owned() } else { self.choose_keyword_name("host") };
            let terms = json!({"terms": {"field": field, "size": self.choose(&[1, 1, 2, 5])}});
            let body = json!({"query": range, "size": 0, "aggs": {"first": terms}});
            return Request { path: format!("/{}/_search", self.target), reference_body: body.clone(), body };
        }
        // Dashboards have the shapes that runs, projections and stored counts answer.
        let is_dashboard = self.draw_percent(35);
        let mut filter =
            Vec::from_iter(self.draw_percent(60).then(|| self.generate_time_query("@timestamp")));
        if is_dashboard {
            filter.extend((0..self.choose(&[0, 1, 1, 2, 3])).map(|_| self.generate_exact_query()));
        }
        let must = Vec::from_iter((!is_dashboard && self.draw_percent(85)).then(|| self.generate_query(2)));
        let mut body = json!({"query": {"bool": {"filter": filter, "must": must}}, "size": 0});
        body["track_total_hits"] = self.choose(&[json!(true), json!(true), json!(10)]);
        if self.random.u8(..60) == 0 {
            // So many clauses make a search heavy.
            body["query"]["bool"]["must_not"] =
                (0..300).map(|number| json!({"term": {"pod.keyword": format!("p{number}")}})).collect();
        }
        if self.draw_percent(45) {
            self.add_hit_options(&mut body);
        }
        match self.random.u8(..10) {
            0..7 if is_dashboard => {
                body["aggs"] = json!({"lines": self.generate_date_histogram("@timestamp")})
            }
            0..6 => body["aggs"] = json!({"first": self.generate_aggregation(2)}),
            _ => {}
        }
        Request { path: format!("/{}/_search", self.target), reference_body: body.clone(), body }
    }
}
