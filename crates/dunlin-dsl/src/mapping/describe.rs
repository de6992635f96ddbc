//! The fields of an index: those that its mappings declare, and those that its documents have.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use dunlin_core::Result;
use dunlin_schema::{
    FieldType, JsonTypes, MIXED_TYPES_KEY, Mapping, PathKind, PathRule, TIMESTAMP_FIELD, join_path,
    unwrap_mapping_type,
};

use crate::json::{Json, JsonWriter, Node};

/// Below this many objects, `_mapping` shows the rest of a path as one dotted name.
const MAX_OBJECT_DEPTH: usize = 20;
const DEFAULT_TYPES: [(FieldType, &str); 7] = [
    (FieldType::Text, "text"),
    (FieldType::Keyword, "keyword"),
    (FieldType::Date, "date"),
    (FieldType::DateNanos, "date_nanos"),
    (FieldType::Double, "double"),
    (FieldType::Long, "long"),
    (FieldType::Boolean, "boolean"),
];

#[derive(Clone, Copy, Debug)]
pub struct IndexFields<'a> {
    pub name: &'a str,
    /// The JSON of each mapping that was applied to the index, in ascending precedence.
    pub mapping_sources: &'a [Bytes],
    /// The rules that searches of the index apply.
    pub rules: &'a [PathRule],
    /// The paths that its documents have.
    pub stored_fields: &'a BTreeMap<String, PathKind>,
}

impl IndexFields<'_> {
    /// The address and length of each source. The indexes of one mapping share those buffers, so a comparison need not
    /// read them.
    pub fn identify_sources(&self) -> Vec<(usize, usize)> {
        self.mapping_sources.iter().map(|source| (source.as_ptr().addr(), source.len())).collect()
    }
}

/// The members of a mapping's root or of a field, other than `properties`.
pub(super) type Definition<'a> = BTreeMap<&'a str, &'a Json<'a>>;

/// By path. Undeclared fields share their definitions, since an index may have millions.
pub(super) type Fields<'a> = BTreeMap<Cow<'a, str>, Rc<Definition<'a>>>;

/// What an index's mappings declare.
#[derive(Default)]
pub(super) struct Description<'a> {
    root: Definition<'a>,
    /// Those of all sources by name, in the order in which they apply. `None` if no source has a list.
    dynamic_templates: Option<Vec<(&'a str, &'a Json<'a>)>>,
    pub fields: Fields<'a>,
    /// The fields that were put with [`MIXED_TYPES_KEY`], and so are undeclared.
    copied_fields: Fields<'a>,
}

pub(super) fn get_type_name<'a>(definition: &Definition<'a>) -> &'a str {
    definition.get("type").and_then(|name| Node::from_root(name).find_text()).unwrap_or("object")
}

/// For an alias, the definition of its target if `fields` has it. For any other field, `definition`.
pub(super) fn find_definition<'a, 'b>(
    fields: &'b Fields<'a>,
    definition: &'b Definition<'a>,
) -> Option<Cow<'b, Definition<'a>>> {
    let Some(path) = definition.get("path") else { return Some(Cow::Borrowed(definition)) };
    let path = Node::from_root(path).read_text().ok()?;
    if let Some(target) = fields.get(path) {
        return Some(Cow::Borrowed(target));
    }
    let (parent, name) = path.rsplit_once('.')?;
    let target = Node::from_root(fields.get(parent)?.get("fields")?).read_object().ok()?.take_node(name)?;
    Some(Cow::Owned(target.read_members().ok()?.into_iter().map(|(key, node)| (key, node.value)).collect()))
}

/// Calls `visit` with the position, the declarations and the undeclared fields of each of `indexes`. They all have the
/// same `mapping_sources`, which are parsed once.
pub(super) fn visit_descriptions(
    indexes: &[IndexFields],
    mut visit: impl for<'a> FnMut(usize, &Description<'a>, &Fields<'a>) -> Result<()>,
) -> Result<()> {
    let mapping_sources = indexes.first().map_or(&[][..], |index| index.mapping_sources);
    let sources = mapping_sources.iter().map(|source| Json::parse(source)).collect::<Result<Vec<_>>>()?;
    let subfields = Json::parse(br#"{"keyword":{"type":"keyword"}}"#)?;
    let type_names = DEFAULT_TYPES.map(|(_, name)| Json::from_text(name));
    let mixed_metadata =
        Json::Object([(MIXED_TYPES_KEY.into(), Json::from_text("boolean"))].into_iter().collect());
    let mut template_definitions = BTreeMap::new();
    let rules = indexes.first().map_or(Vec::new(), |index| index.rules.to_vec());
    let (mut description, templates) = (Description::default(), Mapping { rules, ..Mapping::default() });
    let (mut listed_templates, mut template_positions) = (Vec::new(), BTreeMap::new());
    for source in &sources {
        let root = unwrap_mapping_type(Node::from_root(source))?;
        description.merge_definition(root, None)?;
        let elements = root.read_object()?.take_node("dynamic_templates");
        for element in elements.into_iter().flat_map(Node::iterate_elements) {
            for (name, node) in element.read_members()? {
                let position = *template_positions.entry(name).or_insert(listed_templates.len());
                match listed_templates.get_mut(position) {
                    Some(earlier) => *earlier = (name, node.value),
                    None => listed_templates.push((name, node.value)),
                }
                let Some(mapping) = node.read_object()?.take_node("mapping") else { continue };
                let members = mapping.read_members()?.into_iter();
                let members = members.filter(|(_, node)| node.find_text() != Some("{dynamic_type}"));
                template_definitions
                    .insert(name, Definition::from_iter(members.map(|(key, node)| (key, node.value))));
            }
        }
    }
    PathRule::sort_by_rule_order(&mut listed_templates, &templates.rules, |template| template.0);
    description.dynamic_templates = description.root.remove("dynamic_templates").map(|_| listed_templates);
    // An alias of an undeclared field has that field's type, which differs between indexes.
    let mut initial_fields = description.fields.clone();
    initial_fields.retain(|_, definition| find_definition(&description.fields, definition).is_none());
    // A copied field is listed as it was put until a document has it.
    description.copied_fields.retain(|path, _| !description.fields.contains_key(path));
    initial_fields.append(&mut description.copied_fields);
    let mut shared_definitions = BTreeMap::new();
    for (position, index) in indexes.iter().enumerate() {
        let mut undeclared_fields = initial_fields.clone();
        for (path, &kind) in
            index.stored_fields.iter().filter(|(path, _)| !description.fields.contains_key(path.as_str()))
        {
            let field = match templates.find_excluding_option(path, false) {
                _ if path == TIMESTAMP_FIELD => templates.resolve_timestamp(),
                None | Some("type: nested") => templates.infer_field(path, kind),
                Some(_) => continue,
            };
            let (field_type, rule_index) = (field.mapping.field_type, field.template_index);
            // Only a template that names it gives any other type.
            let index =
                DEFAULT_TYPES.iter().position(|(default_type, _)| *default_type == field_type).unwrap_or(0);
            let hides_booleans = kind.json_types.contains(JsonTypes::BOOLEAN)
                && !matches!(field_type, FieldType::Text | FieldType::Keyword | FieldType::Boolean)
                && rule_index.is_none_or(|index| templates.rules[index].get_template().is_none());
            let create_definition = || {
                let rule = rule_index.map(|index| &templates.rules[index]);
                if let Some(mut definition) =
                    rule.and_then(|rule| template_definitions.get(&*rule.name)).cloned()
                {
                    // No fraction is truncated, even if the template's type is `long`.
                    if field.has_exact_numbers && field_type == FieldType::Double {
                        definition.remove("type");
                    }
                    definition.entry("type").or_insert(&type_names[index]);
                    if !rule.is_some_and(|rule| {
                        rule.get_template().is_some_and(|template| !template.is_for_strings_only)
                            && templates.get_strict_templates().contains(&rule.name)
                    }) {
                        definition.retain(|key, value| {
                            *key != "ignore_malformed" || !Node::from_root(value).is_disabled()
                        });
                    }
                    return definition;
                }
                [("type", &type_names[index])]
                    .into_iter()
                    .chain((field_type == FieldType::Text).then_some(("fields", &subfields)))
                    .collect()
            };
            let definition =
                shared_definitions.entry((rule_index, index, hides_booleans)).or_insert_with(|| {
                    let mut definition = create_definition();
                    definition.extend(hides_booleans.then_some(("meta", &mixed_metadata)));
                    Rc::new(definition)
                });
            undeclared_fields.insert(path.into(), definition.clone());
        }
        visit(position, &description, &undeclared_fields)?;
    }
    Ok(())
}

impl<'a> Description<'a> {
    fn select_fields(&mut self, is_copied: bool) -> &mut Fields<'a> {
        if is_copied { &mut self.copied_fields } else { &mut self.fields }
    }

    fn merge_definition(&mut self, node: Node<'a>, path: Option<&str>) -> Result<()> {
        let metadata = node.read_object()?.take_node("meta").and_then(|node| node.read_object().ok());
        let is_copied = metadata.is_some_and(|metadata| metadata.has_key(MIXED_TYPES_KEY));
        // As in `Mapping`, a field's later declaration replaces its options. Those of an object are merged.
        if let Some(earlier) = path.and_then(|path| self.select_fields(is_copied).get_mut(path))
            && let Some(type_name) = node.read_object()?.take_node("type").and_then(Node::find_text)
            && !matches!(type_name, "object" | "nested")
        {
            Rc::make_mut(earlier).retain(|key, _| *key == "fields");
        }
        for (key, value) in node.read_members()?.into_iter().filter(|(_, value)| !value.is_null()) {
            match (key, path) {
                ("properties", _) => {
                    for (name, child) in value.read_members()? {
                        self.merge_definition(child, Some(&join_path(path.unwrap_or_default(), name)))?;
                    }
                }
                (_, Some(path)) => {
                    Rc::make_mut(self.select_fields(is_copied).entry(path.to_owned().into()).or_default())
                        .insert(key, value.value);
                }
                (_, None) => {
                    self.root.insert(key, value.value);
                }
            }
        }
        Ok(())
    }
}

#[derive(Default)]
struct PropertyTree<'a> {
    definition: Option<&'a Definition<'a>>,
    dynamic_templates: Option<&'a [(&'a str, &'a Json<'a>)]>,
    properties: BTreeMap<&'a str, PropertyTree<'a>>,
}

impl<'a> PropertyTree<'a> {
    /// A path that continues below a value, which documents can have here, keeps a dotted name.
    fn insert_field(&mut self, path: &'a str, definition: &'a Definition<'a>, depth: usize) {
        let is_object = |name: &str| {
            let definition = self.properties.get(name).and_then(|child| child.definition);
            definition.is_none_or(|definition| matches!(get_type_name(definition), "object" | "nested"))
        };
        match path.split_once('.').filter(|&(name, _)| depth < MAX_OBJECT_DEPTH && is_object(name)) {
            Some((name, rest)) => {
                self.properties.entry(name).or_default().insert_field(rest, definition, depth + 1)
            }
            None => self.properties.entry(path).or_default().definition = Some(definition),
        }
    }

    fn write_to(&self, json: &mut JsonWriter) {
        json.write_raw("{");
        let mut members: Vec<_> = self.definition.into_iter().flatten().collect();
        members.sort_by_key(|&(key, _)| *key != "type");
        for (key, value) in members {
            json.write_key(key).write_tree(value);
        }
        if let Some(templates) = self.dynamic_templates {
            json.write_key("dynamic_templates").write_raw("[");
            for (name, template) in templates {
                json.write_separator().write_raw("{");
                json.write_key(name).write_tree(template);
                json.write_raw("}");
            }
            json.write_raw("]");
        }
        if !self.properties.is_empty() {
            json.write_key("properties").write_raw("{");
            for (name, child) in &self.properties {
                child.write_to(json.write_key(name));
            }
            json.write_raw("}");
        }
        json.write_raw("}");
    }
}

/// Appends the value of `mappings` for one index: `{"properties":{...}}`, or `{}`.
pub fn write_mapping(output: &mut Vec<u8>, index: IndexFields) -> Result<()> {
    visit_descriptions(&[index], |_, description, undeclared_fields| {
        let mut tree = PropertyTree {
            definition: Some(&description.root),
            dynamic_templates: description.dynamic_templates.as_deref(),
            ..PropertyTree::default()
        };
        let mut fields = Vec::from_iter(description.fields.iter().chain(undeclared_fields));
        fields.sort_by_key(|&(path, _)| path);
        for (path, definition) in fields {
            tree.insert_field(path, definition, 0);
        }
        tree.write_to(&mut JsonWriter { output });
        Ok(())
    })
}

/// Appends a mapping that declares only the undeclared paths of `index.stored_fields`, as [`write_mapping`] lists them.
pub fn write_field_declarations(output: &mut Vec<u8>, index: IndexFields) -> Result<()> {
    visit_descriptions(&[index], |_, _, undeclared_fields| {
        let mut tree = PropertyTree::default();
        for (path, definition) in
            undeclared_fields.iter().filter(|(path, _)| index.stored_fields.contains_key(&***path))
        {
            tree.insert_field(path, definition, 0);
        }
        tree.write_to(&mut JsonWriter { output });
        Ok(())
    })
}
