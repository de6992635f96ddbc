//! Draws the conditions of searches of the diverse data.
//!
//! Values come from a line of the service, as when a user clicks on a hit, so they have the data's skew.

use fastrand::Rng;

use super::conditions::Condition;
use super::dataset::Service;
use super::fields::{Field, Measure};
use super::lines::{ERROR_LEVEL, Line};
use super::vocabulary::TEMPLATES;

/// Most shorter words are prepositions.
const MIN_WORD_LENGTH: usize = 4;

pub fn draw_item<T: Copy>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())]
}

/// A line with the service's distribution of values. It is never sent, and has no timestamp.
pub fn draw_example_line(rng: &mut Rng, service: &Service) -> Line {
    service.get_line(rng.u64(..))
}

/// A value that `line` has in a random field.
pub fn draw_value_condition(rng: &mut Rng, service: &Service, line: Line) -> Condition {
    let field = draw_item(rng, &Field::FILTERED);
    Condition::Equals(field, service.get_key(field, line))
}

/// One to three adjacent words of the message of `line`.
pub fn draw_text_condition(rng: &mut Rng, service: &Service, line: Line, is_in_any_field: bool) -> Condition {
    let words: Vec<&str> = TEMPLATES[service.get_template_index(line)].words.split(' ').collect();
    let phrases = words.windows(draw_item(rng, &[1, 1, 2, 3]));
    let phrases: Vec<_> = phrases.filter(|phrase| phrase[0].len() >= MIN_WORD_LENGTH).collect();
    Condition::for_text(service.shape, &draw_item(rng, &phrases).join(" "), is_in_any_field)
}

/// A bound with thousands of possible values.
pub fn draw_bound_condition(rng: &mut Rng, service: &Service) -> Condition {
    let measure = draw_item(rng, &Measure::ALL);
    let hundredths = measure.get_hundredths(draw_example_line(rng, service));
    let bound = rng.u64(hundredths..2 * hundredths);
    if rng.u8(..4) == 0 { Condition::Below(measure, bound) } else { Condition::Above(measure, bound) }
}

pub fn draw_error_condition(rng: &mut Rng) -> Condition {
    if rng.u8(..3) == 0 {
        Condition::StatusAtLeast(draw_item(rng, &[400, 500, 503]))
    } else {
        Condition::Equals(Field::Level, ERROR_LEVEL as u64)
    }
}

/// An example line, which is a warning or an error half of the time.
pub fn draw_suspect_line(rng: &mut Rng, service: &Service) -> Line {
    let min_level_index = draw_item(rng, &[0, ERROR_LEVEL - 1]);
    loop {
        let line = draw_example_line(rng, service);
        if line.get_level_index() >= min_level_index {
            return line;
        }
    }
}

pub fn draw_condition(rng: &mut Rng, service: &Service) -> Condition {
    let line = draw_suspect_line(rng, service);
    match rng.u8(..10) {
        0..3 => draw_error_condition(rng),
        3..6 => draw_text_condition(rng, service, line, false),
        _ => draw_value_condition(rng, service, line),
    }
}

/// Two or three conditions, whose combination rarely repeats.
pub fn draw_unique_conditions(rng: &mut Rng, service: &Service) -> Vec<Condition> {
    let mut conditions = vec![draw_condition(rng, service)];
    // The other values are those of a matching line, so that the conditions do not contradict each other.
    let examples = std::iter::repeat_with(|| draw_example_line(rng, service));
    let line = examples.take(256).find(|&line| conditions[0].matches_line(service, line));
    if let Some(line) = line.filter(|_| rng.u8(..4) == 0) {
        conditions.push(draw_value_condition(rng, service, line));
    }
    conditions.push(match line.filter(|_| rng.bool()) {
        Some(line) => draw_exclusion(rng, service, line),
        None => draw_bound_condition(rng, service),
    });
    conditions.dedup();
    conditions
}

/// Excludes a value or a text that `kept_line` does not have.
pub fn draw_exclusion(rng: &mut Rng, service: &Service, kept_line: Line) -> Condition {
    loop {
        let line = draw_example_line(rng, service);
        let condition = if rng.u8(..4) == 0 {
            draw_text_condition(rng, service, line, false)
        } else {
            draw_value_condition(rng, service, line)
        };
        if !condition.matches_line(service, kept_line) {
            return Condition::Not(Box::new(condition));
        }
    }
}
