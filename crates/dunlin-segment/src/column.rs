//! Columns: the values of one JSON type at one path in one row group. Each child module has the writer and
//! the reader of one encoding.

mod builder;
mod dates;
mod fragment;
mod frequencies;
mod hex;
mod numbers;
mod part_sketch;
mod postings;
mod selection;
mod strings;
mod substring;
mod template_reader;
mod templates;
mod text;
mod text_builder;
mod text_search;
mod token_matcher;
mod value_index;
mod words;

pub(crate) use builder::{ColumnBuilder, EncodeOptions, RowSelection};
pub use dates::OrderedDates;
pub use fragment::TokenFragment;
pub use frequencies::ClassFrequency;
pub(crate) use numbers::write_integers;
pub use numbers::{Number, NumberColumn};
pub(crate) use part_sketch::{PartSketch, list_parts};
pub use postings::Postings;
pub use selection::Selection;
pub use strings::{DictionaryId, StringColumn};
pub use template_reader::TemplateReader;
pub use templates::TemplateCodes;
pub use token_matcher::TokenMatcher;
pub use value_index::ValueIndex;
pub(crate) use words::{TOKEN_SEPARATOR, WordEncoder};

/// The discriminants are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ValueType {
    String = 0,
    Integer = 1,
    /// Integers above `i64::MAX`.
    Unsigned = 2,
    /// Numbers written with a fraction or an exponent, or past 64 bits. Always finite.
    /// One whose 64-bit integer part a float would change is stored as that integer instead.
    Float = 3,
    Boolean = 4,
}

impl ValueType {
    pub(crate) const ALL: [Self; 5] =
        [Self::String, Self::Integer, Self::Unsigned, Self::Float, Self::Boolean];
}
