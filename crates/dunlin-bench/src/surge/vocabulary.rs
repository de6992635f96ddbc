//! The words, message templates and routes of the diverse data.
//!
//! Invariant: no variable and no other field of a line produces a word of `NOUNS`, `ACTIONS`, `EVENTS` or `CAUSES`
//! as a token. So a word is in a line exactly if it is in the line's template or route.

use std::sync::LazyLock;

use super::lines::hash_pair;

pub const TEMPLATES_PER_LEVEL: usize = 1_024;
pub const ROUTE_COUNT: usize = 1_024;

const NOUNS: &str = "account address allowance artifact asset auction balance basket booking bundle campaign \
    catalog channel claim comment contract coupon courier customer delivery deposit device discount dispute \
    document draft entitlement estimate feed folder inventory invoice journey ledger licence listing mandate \
    manifest member merchant notification offer order parcel partner payment payout playlist policy price profile \
    quote receipt refund reservation review schedule shipment subscription ticket transfer voucher wallet warehouse";
const ACTIONS: &str = "list search create update cancel export import history summary preview approve share sync verify archive rank";
/// By level. `#` stands for a noun.
const EVENTS: [&str; 4] = [
    "cache hit for #|cache miss for #|acquired lock on #|released lock on #|serialized # payload|\
     parsed # header|opened cursor over #|evaluated flag for #|resolved shard of #|borrowed connection for #|\
     computed digest of #|loaded schema of #|skipped unchanged #|buffered # event|decoded # token|polled # queue",
    "request completed for #|created new #|updated existing #|deleted expired #|published # event|\
     consumed # event|query returned # rows|validated incoming #|scheduled job for #|finished job for #|\
     authorized access to #|rendered # page|indexed changed #|replicated # snapshot|sent # webhook|stored # draft",
    "slow query on #|retrying call for #|rate limit exceeded for #|deprecated field in #|stale replica of #|\
     circuit half open for #|backlog growing in # queue|pool nearly exhausted for #|clock skew in #|\
     duplicate # ignored|oversized # truncated|fallback used for #|certificate expiring for #|\
     quota almost reached for #|unknown currency in #|lock contention on #",
    "upstream timeout for #|connection refused for #|card declined for #|deadlock detected on #|\
     unhandled exception in #|transaction rolled back for #|checksum mismatch in #|permission denied on #|\
     failed to persist #|constraint violated by #|out of memory loading #|malformed # rejected|\
     broker unavailable for #|handshake failed for #|disk full writing #|leader lost during # commit",
];
const CAUSES: &str = "via gateway|via scheduler|via importer|via console|from primary|from secondary|from mobile|\
    from browser|during checkout|during migration|during reconciliation|during signup|after failover|\
    after restart|before settlement|before cutoff";
/// What follows a template's words. `Variable::from_letter` has the placeholders.
const SUFFIXES: [&str; 16] = [
    "",
    "",
    "",
    "",
    "",
    ", attempt ~a",
    ", attempt ~a",
    ", partition ~b",
    ", partition ~b attempt ~a",
    ", peer ~i",
    ", peer ~i attempt ~a",
    ", took ~n ms",
    ", took ~n ms",
    ", partition ~b offset ~n",
    ", user ~u",
    ", session ~x",
];

#[derive(Clone, Copy)]
pub enum Variable {
    Attempt,
    Byte,
    Address,
    Number,
    User,
    Session,
}

impl Variable {
    fn from_letter(letter: &str) -> Self {
        match letter {
            "a" => Self::Attempt,
            "b" => Self::Byte,
            "i" => Self::Address,
            "n" => Self::Number,
            "u" => Self::User,
            "x" => Self::Session,
            other => unreachable!("unknown placeholder ~{other}"),
        }
    }
}

pub struct Template {
    /// The text before the suffix. No two templates have the same.
    pub words: String,
    /// The text before the first variable.
    pub prefix: String,
    /// Each variable, and the text after it.
    pub variables: Vec<(Variable, &'static str)>,
}

/// `TEMPLATES_PER_LEVEL` for each of `LEVELS`, in that order.
pub static TEMPLATES: LazyLock<Vec<Template>> = LazyLock::new(|| {
    let causes: Vec<&str> = CAUSES.split('|').collect();
    let events = EVENTS.iter().flat_map(|events| events.split('|'));
    let texts = events.flat_map(|event| NOUNS.split(' ').map(|noun| event.replace('#', noun)));
    let build_template = |(text, index): (String, u64)| {
        let words = format!("{text} {}", causes[hash_pair(1, index) as usize % causes.len()]);
        let mut pieces = SUFFIXES[hash_pair(2, index) as usize % SUFFIXES.len()].split('~');
        let prefix = format!("{words}{}", pieces.next().unwrap_or_default());
        let variables = pieces.map(|piece| (Variable::from_letter(&piece[..1]), &piece[1..])).collect();
        Template { words, prefix, variables }
    };
    texts.zip(0..).map(build_template).collect()
});

pub static ROUTES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let list_routes = |noun| ACTIONS.split(' ').map(move |action| format!("/api/v2/{noun}/{action}"));
    NOUNS.split(' ').flat_map(list_routes).collect()
});

/// Whether the words of `phrase` are adjacent words of `text`.
pub fn contains_phrase(text: &str, phrase: &str) -> bool {
    let is_boundary = |character: Option<char>| !character.is_some_and(char::is_alphanumeric);
    text.contains(phrase)
        && text.match_indices(phrase).any(|(start, _)| {
            is_boundary(text[..start].chars().next_back())
                && is_boundary(text[start + phrase.len()..].chars().next())
        })
}

/// Appends 14 letters, which determine the low 42 bits of `bits`.
pub fn append_rare_word(output: &mut String, bits: u64) {
    for syllable in (0..7).map(|index| (bits >> (6 * index)) as usize) {
        output.push(char::from(b"bdfghjklmnprstvz"[syllable & 15]));
        output.push(char::from(b"aiou"[syllable >> 4 & 3]));
    }
}
