use std::collections::BTreeMap;

use dunlin_core::{ErrorKind, Result};
use dunlin_pattern::{Captures, Dissect, Grok, Regex, WorkBudget};

fn generate_pattern(random: &mut fastrand::Rng, depth: usize) -> String {
    let atoms = ["a", "b", "é", " ", ".", "[ab]", "[^a]", "[aé ]", "(?i:A)", "(?:ab)"];
    let quantifiers = ["", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{1,3}", "{0,2}?", "{2,}", "++"];
    let mut pattern = String::new();
    for _ in 0..random.usize(1..4) {
        // Engines differ in the groups of an empty iteration, so each repeated group starts with an atom.
        let atom = random.choice(atoms).unwrap();
        let term = match random.usize(..if depth == 0 { 4 } else { 9 }) {
            0..4 => atom.to_owned(),
            4 | 5 => format!("({atom}{})", generate_pattern(random, depth - 1)),
            6 => format!(
                "(?:{atom}{}|b{})",
                generate_pattern(random, depth - 1),
                generate_pattern(random, depth - 1)
            ),
            7 => format!("(?>{atom}{})", generate_pattern(random, depth - 1)),
            _ => {
                let inner = generate_pattern(random, depth - 1);
                let assertions =
                    [&format!("(?={inner})"), &format!("(?!{inner})"), "(?<=a)", "(?<!b|éa)", "^", "$"];
                pattern += random.choice(assertions).unwrap();
                continue;
            }
        };
        pattern.extend([&term, random.choice(quantifiers).unwrap()]);
    }
    pattern
}

#[test]
fn matches_agree_with_fancy_regex() {
    let (mut random, mut captures, mut match_count) = (fastrand::Rng::with_seed(1), Captures::default(), 0);
    for _ in 0..3_000 {
        let pattern = generate_pattern(&mut random, 2);
        let (regex, oracle) = (Regex::compile(&pattern).unwrap(), fancy_regex::Regex::new(&pattern).unwrap());
        for _ in 0..30 {
            let text: String =
                (0..random.usize(..14)).filter_map(|_| random.choice(['a', 'a', 'b', 'é', ' '])).collect();
            let groups = || 0..=regex.count_groups();
            let expected = oracle
                .captures(text.as_str())
                .unwrap()
                .map(|found| Vec::from_iter(groups().map(|group| Some(found.get(group)?.range()))));
            let range =
                regex.find_match(&text, 0, &mut captures, &mut WorkBudget::from_input_length(0)).unwrap();
            let actual = range.map(|_| Vec::from_iter(groups().map(|group| captures.get_range(group))));
            assert_eq!(actual, expected, "{pattern} on {text:?}");
            match_count += usize::from(actual.is_some());
        }
    }
    assert!((20_000..70_000).contains(&match_count), "{match_count}");
}

fn extract_grok_values(pattern: &str, text: &str) -> Result<Option<Vec<String>>> {
    let (grok, mut captures) = (Grok::compile(&[pattern], &BTreeMap::new())?, Captures::default());
    let values = grok.extract_values(text, &mut captures, &mut WorkBudget::from_input_length(text.len()))?;
    let format_field = |(field, value): (&dunlin_pattern::GrokField, Option<&str>)| {
        Some(format!("{}={}", field.name, value?))
    };
    Ok(values.map(|values| grok.list_fields().iter().zip(values).filter_map(format_field).collect()))
}

#[test]
fn grok_extracts_named_captures() {
    let pattern = r"%{IP:source.ip} (?<verb>[A-Z(]+) (%{INT:size:int}|-) (?<quote>['`])%{DATA:text}\k<quote>";
    let expected = ["source.ip=::1", "verb=GET", "quote='", "text=a`b"];
    assert_eq!(extract_grok_values(pattern, "at ::1 GET - 'a`b'").unwrap().unwrap(), expected);
    assert_eq!(extract_grok_values("(?m)^b%{GREEDYDATA:rest}", "a\nb1\nc").unwrap().unwrap(), ["rest=1\nc"]);
}

#[test]
fn every_built_in_pattern_compiles() {
    let compile = |name: &str| Grok::compile(&[format!("%{{{name}}}")], &BTreeMap::new());
    let errors =
        Vec::from_iter(grok::patterns().iter().filter_map(|(name, _)| Some((name, compile(name).err()?))));
    assert!(errors.is_empty(), "{errors:?}");
}

#[test]
fn common_mismatches_take_linear_work() {
    let patterns =
        [r"\S+@\S+", r"(\w+)+!", "%{DATA} %{DATA} %{DATA} !", "%{GREEDYDATA} %{GREEDYDATA} %{GREEDYDATA}!"];
    for (pattern, word) in patterns.into_iter().flat_map(|pattern| [(pattern, "aa"), (pattern, "a ")]) {
        assert_eq!(extract_grok_values(pattern, &word.repeat(50_000)), Ok(None), "{pattern} on {word}");
        // Without a required literal, every start is tried.
        let pattern = pattern.replace(['@', '!'], "[@!]");
        assert_eq!(extract_grok_values(&pattern, &word.repeat(50_000)), Ok(None), "{pattern} on {word}");
    }
}

#[test]
fn superlinear_matches_and_expansions_reach_a_limit() {
    for pattern in [
        "(?>[a-z]+)[0-9]",
        "[a-z](?=[a-z]*[0-9])",
        "(a|a)*b",
        "(a*)*b",
        "((a{99}){99}){999}",
        "(((){999}){999}){999}",
    ] {
        let result = extract_grok_values(pattern, &("a".repeat(50_000) + " b"));
        assert!(
            matches!(result.unwrap_err().kind, ErrorKind::LimitExceeded | ErrorKind::InvalidArgument),
            "{pattern}"
        );
    }
    let definitions = BTreeMap::from([("A".to_owned(), "%{A}%{A}".to_owned())]);
    assert_eq!(Grok::compile(&["%{A}"], &definitions).unwrap_err().kind, ErrorKind::LimitExceeded);
}

#[test]
fn dissect_applies_modifiers() {
    let dissect =
        Dissect::compile("[%{+time/2} %{+time/1}] %{level->} %{?skipped} %{*key}=%{&key}", "T").unwrap();
    let budget = &mut WorkBudget::from_input_length(0);
    let fields = dissect.extract_fields("[12:00 2026-01-02] WARN   x user=a b", budget).unwrap().unwrap();
    assert_eq!(
        Vec::from_iter(fields.map(|(name, value)| format!("{name}={value}"))),
        ["time=2026-01-02T12:00", "level=WARN", "user=a b"]
    );
    assert!(dissect.extract_fields("[12:00]", budget).unwrap().is_none());
}

#[test]
fn patterns_have_the_meaning_of_their_dialect() {
    for (pattern, text, expected) in [
        (r"(?m)^b: .*$", "a\r\nb: c\r\nd", Some("b: c")),
        (r"\S+$", "a\r", Some("a")),
        (r"a\z", "a\n", None),
        (r"a\h*=\H+", "a \u{a0}=xyz 1", Some("a \u{a0}=xyz")),
        (r"\v+", "a\r\n", Some("\r\n")),
        (r"(?U)\w+", "Zürich", Some("Zürich")),
        ("(?i)k", "\u{212a}", None),
        ("(?iu)é", "É", Some("É")),
        (r#"{"a":(?<user_name>1)}"#, r#"{"a":1}"#, Some(r#"{"a":1}"#)),
    ] {
        let (regex, budget) = (Regex::compile(pattern).unwrap(), &mut WorkBudget::from_input_length(0));
        let range = regex.find_match(text, 0, &mut Captures::default(), budget).unwrap();
        assert_eq!(range.map(|range| &text[range]), expected, "{pattern}");
    }
    assert_eq!(extract_grok_values(r"(?i)(?<a>[^\W_]+)", "_Task").unwrap().unwrap(), ["a=Task"]);
    for pattern in ["(?i)é", "a{2}{2}", "a{,2}", "[[:alpha:]]", r"\y", "(?P<a>b)", &"(".repeat(10_000)] {
        assert!(Regex::compile(pattern).is_err(), "{pattern:.20}");
    }
    assert_eq!(
        extract_grok_values(r"(?<a>[[:alpha:]]+) (?<b>\h+)", "Zürich 1fg").unwrap().unwrap(),
        ["a=Zürich", "b=1f"]
    );
}
