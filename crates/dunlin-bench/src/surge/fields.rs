//! The values of a line that a search can filter on, group by or measure.
//!
//! Invariant: within a service, two lines have the same key for a field exactly if they have the same JSON value.
//! So the oracle compares and counts keys, and renders only those that an answer names.

use serde_json::Value;

use super::dataset::Service;
use super::lines::{
    HOST_NAMES, LEVELS, Line, METHODS, STATUSES, USER_COUNT, append_hex, append_number, hash_pair,
};
use super::vocabulary::{ROUTE_COUNT, ROUTES, TEMPLATES, TEMPLATES_PER_LEVEL, Variable, append_rare_word};

const DIVERSE_HOST_COUNT: u64 = 2_000;
const MAX_POD_COUNT: f64 = 5_000.0;
const VERSION_COUNT: u64 = 4;
/// Every line whose number is a multiple of this has a rare word, and `LINES_PER_RARE_WORD` of those share one.
pub const RARE_WORD_INTERVAL: u64 = 1_024;
pub const LINES_PER_RARE_WORD: u64 = 4;
/// Request ids have 15 digits, so they equal no other number of a line and are exact as 64-bit floats.
const MIN_REQUEST_ID: u64 = 100_000_000_000_000;

/// The sparse data supports only `Index`, `Level`, `Status` and `Host`, and `User` in conditions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Field {
    Index,
    Level,
    Status,
    Host,
    User,
    Pod,
    Route,
    Method,
    Version,
    Zone,
    /// The whole message.
    Message,
}

impl Field {
    /// The fields of the diverse data on which searches filter.
    pub const FILTERED: [Self; 9] = [
        Self::Level,
        Self::Status,
        Self::Host,
        Self::Pod,
        Self::Route,
        Self::Method,
        Self::Version,
        Self::Zone,
        Self::User,
    ];

    pub fn is_numeric(self) -> bool {
        matches!(self, Self::Status | Self::User)
    }
}

/// The sparse data has only `Duration`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Measure {
    Duration,
    ResponseBytes,
}

impl Measure {
    pub const ALL: [Self; 2] = [Self::Duration, Self::ResponseBytes];

    #[inline]
    pub fn get_hundredths(self, line: Line) -> u64 {
        match self {
            Self::Duration => line.get_duration_hundredths(),
            Self::ResponseBytes => {
                let bits = line.derive_bits(3);
                100 * ((64 + (bits & 63)) << ((bits >> 6 & 3) + (bits >> 8 & 7)))
            }
        }
    }
}

/// Ranks from 0, where rank `r` has a probability close to a constant over `r + 1.5`.
#[derive(Clone, Copy)]
struct Zipf {
    log2_end: f64,
}

impl Zipf {
    fn new(rank_count: f64) -> Self {
        Self { log2_end: (rank_count.floor() + 1.0).log2() }
    }

    #[inline]
    fn get_rank(self, bits: u64) -> u64 {
        (f64::from(bits as u32) / (1u64 << 32) as f64 * self.log2_end).exp2() as u64 - 1
    }
}

/// The distributions of one service of the diverse data.
#[derive(Clone, Copy)]
pub struct Distributions {
    /// Decides which templates and routes the service has.
    order_seed: u64,
    pods: Zipf,
    templates_per_level: Zipf,
    routes: Zipf,
    users: Zipf,
}

impl Distributions {
    /// The busiest service has `rank` 1, with 5,000 pods, 600 templates and 400 routes.
    pub fn for_rank(rank: usize, order_seed: u64) -> Self {
        let rank = rank as f64;
        Self {
            order_seed,
            pods: Zipf::new(MAX_POD_COUNT / rank.sqrt()),
            templates_per_level: Zipf::new(150.0 / rank.powf(0.25)),
            routes: Zipf::new(400.0 / rank.powf(0.25)),
            users: Zipf::new(USER_COUNT as f64),
        }
    }

    /// One of the equal deployments of the busiest service.
    pub fn for_deployment(deployment_count: usize, order_seed: u64) -> Self {
        Self { pods: Zipf::new(MAX_POD_COUNT / deployment_count as f64), ..Self::for_rank(1, order_seed) }
    }

    /// Maps a rank to one of `count` items. `count` is a power of two.
    #[inline]
    fn permute_rank(&self, rank: u64, count: usize) -> usize {
        (self.order_seed.wrapping_add(rank * (self.order_seed >> 48 | 1)) % count as u64) as usize
    }
}

/// A bijection of the numbers below 2^`bit_count`.
fn permute_bits(seed: u64, value: u64, bit_count: u32) -> u64 {
    let mask = (1 << bit_count) - 1;
    [0xBF58_476D_1CE4_E5B9_u64, 0x94D0_49BB_1331_11EB].iter().fold(value ^ (seed & mask), |bits, factor| {
        let product = bits.wrapping_mul(*factor) & mask;
        product ^ (product >> (bit_count / 2))
    })
}

/// A word that only `LINES_PER_RARE_WORD` lines of a service have.
#[derive(Clone, Copy)]
pub struct RareWord {
    pub bits: u64,
    /// Otherwise it is the value of a field of its own.
    pub is_in_message: bool,
}

impl Service {
    /// An index into `TEMPLATES`, or into `MESSAGES` for the sparse data.
    #[inline]
    pub fn get_template_index(&self, line: Line) -> usize {
        if self.shape.is_sparse() {
            return line.get_message_index();
        }
        let rank = self.distributions.templates_per_level.get_rank(line.derive_bits(4));
        line.get_level_index() * TEMPLATES_PER_LEVEL
            + self.distributions.permute_rank(rank, TEMPLATES_PER_LEVEL)
    }

    #[inline]
    pub fn get_key(&self, field: Field, line: Line) -> u64 {
        let get_pod = || self.distributions.pods.get_rank(line.derive_bits(5));
        let get_host = || hash_pair(self.seed ^ 4, get_pod()) % DIVERSE_HOST_COUNT;
        match field {
            Field::Index => self.seed,
            Field::Level => line.get_level_index() as u64,
            Field::Status => STATUSES[line.get_status_index()],
            Field::Host if self.shape.is_sparse() => line.get_host_index() as u64,
            Field::User if self.shape.is_sparse() => line.derive_bits(2) % USER_COUNT,
            Field::Host => get_host(),
            // The factor is coprime to `USER_COUNT`.
            Field::User => {
                (self.distributions.users.get_rank(line.derive_bits(2)) + 1) * 618_033 % USER_COUNT
            }
            Field::Pod => get_pod(),
            Field::Route => self
                .distributions
                .permute_rank(self.distributions.routes.get_rank(line.derive_bits(6)), ROUTE_COUNT)
                as u64,
            Field::Method => [0, 0, 0, 0, 4, 4, 6, 7][line.derive_bits(7) as usize % METHODS.len()],
            Field::Version => u64::from(hash_pair(self.seed ^ 5, get_pod()).trailing_zeros()) % VERSION_COUNT,
            Field::Zone => get_host() % 3,
            Field::Message => self.hash_message(line),
        }
    }

    /// Appends the value of `field` that has `key`, without quotes. `Field::Message` needs `append_value`.
    pub fn append_key(&self, output: &mut String, field: Field, key: u64) {
        match field {
            Field::Index => output.push_str(&self.index_name),
            Field::Level => output.push_str(LEVELS[key as usize]),
            Field::Status | Field::User => append_number(output, key),
            Field::Host if self.shape.is_sparse() => output.push_str(&HOST_NAMES[key as usize]),
            Field::Host => {
                output.push_str("node");
                append_number(output, 1_000 + key);
            }
            Field::Pod => {
                output.push_str(&self.name);
                output.push('-');
                append_hex(output, self.seed, 4);
                output.push_str("7-");
                append_hex(output, permute_bits(self.seed, key, 16), 4);
                output.push('2');
            }
            Field::Route => output.push_str(&ROUTES[key as usize]),
            Field::Method => output.push_str(METHODS[key as usize]),
            Field::Version => {
                output.push_str("v2.");
                append_number(output, self.seed % 40 + VERSION_COUNT - key);
            }
            Field::Zone => output.push_str(["eu-west-1a", "eu-west-1b", "eu-west-1c"][key as usize]),
            Field::Message => unreachable!("the key of a message is a hash"),
        }
    }

    pub fn append_value(&self, output: &mut String, field: Field, line: Line) {
        match field {
            Field::Message => self.append_message(output, line),
            _ => self.append_key(output, field, self.get_key(field, line)),
        }
    }

    pub fn render_value(&self, field: Field, line: Line) -> Value {
        if field.is_numeric() {
            return self.get_key(field, line).into();
        }
        let mut text = String::new();
        self.append_value(&mut text, field, line);
        text.into()
    }

    /// Unique within the service.
    pub fn get_request_id(&self, line_number: u64) -> u64 {
        MIN_REQUEST_ID + permute_bits(self.seed, line_number, 48)
    }

    pub fn get_rare_word(&self, line_number: u64) -> Option<RareWord> {
        let word_number = line_number / (RARE_WORD_INTERVAL * LINES_PER_RARE_WORD);
        line_number.is_multiple_of(RARE_WORD_INTERVAL).then(|| RareWord {
            bits: permute_bits(self.seed, word_number, 42),
            is_in_message: word_number.is_multiple_of(2),
        })
    }

    fn get_variable(&self, variable: Variable, line: Line) -> u64 {
        let bits = line.derive_bits(8 + variable as u64);
        match variable {
            Variable::Attempt => 1 + u64::from(bits.trailing_zeros()),
            Variable::Byte | Variable::Address => bits % 256,
            Variable::Number => (bits % (1 << 20)) >> (bits >> 60),
            Variable::User => self.get_key(Field::User, line),
            Variable::Session => bits,
        }
    }

    fn hash_message(&self, line: Line) -> u64 {
        let template_index = self.get_template_index(line);
        let variables = TEMPLATES[template_index].variables.iter();
        let rare_word = self.get_rare_word(line.number).filter(|word| word.is_in_message);
        let values = variables.map(|(variable, _)| self.get_variable(*variable, line));
        values.chain(rare_word.map(|word| word.bits)).fold(hash_pair(1, template_index as u64), hash_pair)
    }

    fn append_message(&self, output: &mut String, line: Line) {
        let template = &TEMPLATES[self.get_template_index(line)];
        output.push_str(&template.prefix);
        for &(variable, text) in &template.variables {
            let value = self.get_variable(variable, line);
            match variable {
                Variable::Session => append_hex(output, value, 16),
                Variable::Address => {
                    output.push_str("192.0.2.");
                    append_number(output, value);
                }
                _ => append_number(output, value),
            }
            output.push_str(text);
        }
        if let Some(word) = self.get_rare_word(line.number).filter(|word| word.is_in_message) {
            output.push_str(", tenant ");
            append_rare_word(output, word.bits);
        }
    }
}
