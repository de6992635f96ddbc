//! A processor's `if`: one Painless expression that only reads the document.

mod evaluate;
mod parse;

use dunlin_core::Result;
use dunlin_json::Node;
use dunlin_pattern::Regex;

use crate::document::Document;
use crate::path::Root;
use crate::processors::Compiler;

pub(crate) struct Condition {
    pub source: String,
    expression: Expression,
}

enum Expression {
    Null,
    Boolean(bool),
    Number(String),
    String(String),
    List(Vec<Expression>),
    /// `ctx`, or the object that holds `ctx._index` and `ctx._id`.
    Context(Root),
    Not(Box<Expression>),
    All(Vec<Expression>),
    Any(Vec<Expression>),
    /// The operator `?:`.
    Fallback(Box<[Expression; 2]>),
    Conditional(Box<[Expression; 3]>),
    Comparison(Comparison, Box<[Expression; 2]>),
    InstanceOf(Box<Expression>, TypeName),
    Match(Box<Expression>, Regex),
    /// Also a field access or a subscript, as `Method::Get`.
    Call {
        receiver: Box<Expression>,
        is_null_safe: bool,
        method: Method,
        argument: Option<Box<Expression>>,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

#[derive(Clone, Copy, PartialEq)]
enum TypeName {
    String,
    List,
    Map,
    Boolean,
    Number,
    Integer,
    Long,
    Double,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Method {
    Get,
    Contains,
    ContainsKey,
    StartsWith,
    EndsWith,
    IndexOf,
    Equals,
    EqualsIgnoreCase,
    IsEmpty,
    Size,
    Length,
    ToLowerCase,
    ToUpperCase,
    Trim,
    ToString,
}

impl Condition {
    /// `node` is the expression, or a script object.
    pub fn read(node: Node, compiler: &mut Compiler) -> Result<Self> {
        let source = match node.is_object() {
            true => node.read_object_with(|script| {
                script.take_choice("lang", &[("painless", ())])?;
                script.require_node("source")?.read_string()
            })?,
            false => node.read_string()?,
        };
        Ok(Self { expression: node.locate_error(parse::parse_condition(&source, compiler))?, source })
    }

    pub fn is_satisfied<'a>(&'a self, document: &mut Document<'a>) -> Result<bool> {
        evaluate::evaluate_condition(&self.expression, document)
            .map_err(|error| error.add_context(format_args!("the condition [{:.200}]", self.source)))
    }
}
