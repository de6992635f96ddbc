//! `user_agent`, for the common browsers, crawlers and HTTP libraries.

use std::sync::LazyLock;

use dunlin_core::Result;
use dunlin_json::ObjectReader;
use dunlin_pattern::Regex;

use super::{Compiler, FieldPair, Transform};
use crate::document::Document;
use crate::removal::Removals;
use crate::value::Value;

const PROPERTIES: [&str; 5] = ["original", "name", "version", "os", "device"];

/// A text that the agent must contain, a pattern and a name. In the pattern, `%` is a version. Without a name, the
/// group `name` gives it. The first rule that matches applies.
type RuleSource = (&'static str, &'static str, &'static str);

const BROWSER_RULES: &[RuleSource] = &[
    ("facebookexternalhit", "facebookexternalhit/%", "FacebookBot"),
    ("Yahoo! Slurp", "", "Yahoo! Slurp"),
    ("Slackbot", r"(?<name>Slackbot(?:-\w+)?)(?: %)?", ""),
    ("ot", r"(?<name>[\w-]*[Bb]ot(?:-[A-Za-z]+)?)/v?%", ""),
    ("pider", r"(?<name>[\w-]*[Ss]pider)(?:/%)?", ""),
    ("Edg", r"Edg(?:A|iOS)/%", "Edge Mobile"),
    ("Edg", r"Edge?/%", "Edge"),
    ("OPR/", r"Mobile Safari.*OPR/%", "Opera Mobile"),
    ("OPR/", r"OPR/%", "Opera"),
    ("SamsungBrowser/", r"SamsungBrowser/%", "Samsung Internet"),
    ("YaBrowser/", r"YaBrowser/%", "Yandex Browser"),
    ("UCBrowser/", r"UCBrowser/%", "UC Browser"),
    ("Vivaldi/", r"Vivaldi/%", "Vivaldi"),
    ("Electron/", r"Electron/%", "Electron"),
    ("FxiOS/", r"FxiOS/%", "Firefox iOS"),
    ("Firefox/", r"(?:Mobile|Tablet);.*Firefox/%", "Firefox Mobile"),
    ("Firefox/", r"Firefox/%", "Firefox"),
    ("Thunderbird/", r"Thunderbird/%", "Thunderbird"),
    ("CriOS/", r"CriOS/%", "Chrome Mobile iOS"),
    ("HeadlessChrome", r"HeadlessChrome(?:/%)?", "HeadlessChrome"),
    ("Chromium/", r"Chromium/%", "Chromium"),
    ("; wv)", r"Chrome/%", "Chrome Mobile WebView"),
    (" Mobile", r"Chrome/% Mobile", "Chrome Mobile"),
    ("Chrome/", r"Chrome/%", "Chrome"),
    ("Android", r"Android %", "Android"),
    ("(iP", r"Version/%.*Safari", "Mobile Safari"),
    ("(iP", "", "Mobile Safari UI/WKWebView"),
    ("Safari/", r"Version/%", "Safari"),
    ("Trident/", r"rv:%", "IE"),
    ("MSIE ", r"MSIE %", "IE"),
    ("python-requests/", r"requests/%", "Python Requests"),
    ("aiohttp/", r"aiohttp/%", "Python aiohttp"),
    ("/", r"^(?!Mozilla/)(?<name>[A-Za-z][\w.-]*)/v?%", ""),
];

const SYSTEM_RULES: &[RuleSource] = &[
    ("Windows", r"Windows(?: NT %)?", "Windows"),
    ("Android", r"Android(?: %)?", "Android"),
    ("(iP", r"(?:CPU (?:iPhone )?OS %|\))", "iOS"),
    ("Mac OS X", r"Mac OS X(?: %)?", "Mac OS X"),
    ("CrOS", r"CrOS \w+ %", "Chrome OS"),
    ("Ubuntu", r"Ubuntu(?:/%)?", "Ubuntu"),
    ("Fedora", "", "Fedora"),
    ("FreeBSD", "", "FreeBSD"),
    ("inux", r"Linux|\(linux-gnu", "Linux"),
];

const DEVICE_RULES: &[RuleSource] = &[
    ("ot", r"[Bb]ot[/-]", "Spider"),
    ("pider", "", "Spider"),
    ("Slurp", "", "Spider"),
    ("facebookexternalhit", "", "Spider"),
    ("(iP", r"(?<name>iPhone|iPad|iPod)", ""),
    ("Macintosh", "", "Mac"),
    ("; Mobile;", "", "Generic Smartphone"),
    ("; Tablet;", "", "Generic Tablet"),
    (
        "Android",
        r"Android[^;)]*; (?:[a-z]{2}[_-][A-Za-z]{2}; )?(?:SAMSUNG )?(?<name>[^;)]+?)(?: Build/|[;)])",
        "",
    ),
];

const WINDOWS_RELEASES: [(&str, &str); 7] = [
    ("10.0", "10"),
    ("6.3", "8.1"),
    ("6.2", "8"),
    ("6.1", "7"),
    ("6.0", "Vista"),
    ("5.2", "XP"),
    ("5.1", "XP"),
];

struct Rule {
    marker: &'static str,
    pattern: Regex,
    name: &'static str,
}

static RULES: LazyLock<[Vec<Rule>; 3]> = LazyLock::new(|| {
    let compile_rule = |&(marker, pattern, name): &RuleSource| {
        let pattern = Regex::compile(&pattern.replace('%', r"(?<version>\d+(?:[._]\d+){0,3})"));
        Rule { marker, pattern: pattern.expect("the built-in patterns are valid"), name }
    };
    [BROWSER_RULES, SYSTEM_RULES, DEVICE_RULES].map(|sources| sources.iter().map(compile_rule).collect())
});

/// Returns the name and the version.
fn apply_rules<'a>(
    rules: &[Rule],
    agent: &'a str,
    document: &mut Document<'a>,
) -> Result<Option<(&'a str, Option<&'a str>)>> {
    document.budget.charge_steps(rules.len() * agent.len() / 8)?;
    for Rule { marker, pattern, name } in rules {
        if agent.contains(marker)
            && pattern.find_match(agent, 0, document.captures, document.budget)?.is_some()
        {
            let get_group =
                |name| Some(&agent[document.captures.get_range(pattern.find_group_number(name)?)?]);
            return Ok(Some((get_group("name").unwrap_or(name), get_group("version"))));
        }
    }
    Ok(None)
}

fn describe_system<'a>(
    name: &'a str,
    version: Option<&'a str>,
    document: &mut Document<'a>,
) -> Result<Value<'a>> {
    let version = match version {
        _ if name == "Windows" => {
            WINDOWS_RELEASES.iter().find(|release| Some(release.0) == version).map(|release| release.1)
        }
        Some(version) => Some(document.store_text(version.replace('_', "."))?),
        None => None,
    };
    let mut members = vec![("name", Value::String(name))];
    if let Some(version) = version {
        members.extend([
            ("version", Value::String(version)),
            ("full", Value::String(document.store_text(format!("{name} {version}"))?)),
        ]);
    }
    Ok(Value::Object(members))
}

pub(super) struct UserAgent {
    fields: FieldPair,
    properties: Vec<&'static str>,
}

impl Transform for UserAgent {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        let choices = PROPERTIES.map(|name| (name, name));
        let properties =
            options.take_value("properties", |node| node.read_list(|node| node.read_choice(&choices)))?;
        Ok(Self {
            fields: FieldPair::take_with_default_target(options, "user_agent")?,
            properties: properties.unwrap_or(PROPERTIES.into()),
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        self.fields.record_overwrite(removals);
        match self.properties.contains(&"original") {
            true => removals.record_expansion(self.fields.target.get_literal()),
            false => removals.record_target(self.fields.target.get_literal()),
        }
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let Some((_, agent)) = self.fields.source.read_text(document)? else { return Ok(()) };
        let [browser, system, device] = RULES.each_ref().map(|rules| apply_rules(rules, agent, document));
        let (name, version) = browser?.unwrap_or(("Other", None));
        let system = system?.map(|(name, version)| describe_system(name, version, document)).transpose()?;
        let device = match device? {
            Some((model, _)) if model.starts_with("SM-") => {
                document.store_text(format!("Samsung {model}"))?
            }
            device => device.map_or("Other", |(name, _)| name),
        };
        let device = Value::Object(vec![("name", Value::String(device))]);
        let values = [
            Some(Value::String(agent)),
            Some(Value::String(name)),
            version.map(Value::String),
            system,
            Some(device),
        ];
        let members = PROPERTIES.into_iter().zip(values).filter(|(key, _)| self.properties.contains(key));
        self.fields.set_target(
            document,
            Value::Object(members.filter_map(|(key, value)| Some((key, value?))).collect()),
        )
    }
}
