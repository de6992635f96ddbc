//! A serde adapter for `Arc<Mapping>` that encodes a mapping once per message or record, however many indexes have it.
//!
//! Invariants: the first occurrence has the encoding of a plain [`Mapping`], so records without references decode
//! unchanged. A later one is a reference, in place of the field count. Mappings are compared by address, and those
//! that are decoded or in the catalog are interned.

use std::fmt;
use std::sync::Arc;

use dunlin_core::shared_values::{find_decoded_value, register_decoded_value, register_encoded_value};
use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Mapping;

/// A field count from this value on is a reference to the mapping at position `count - FIRST_REFERENCE`. No mapping
/// has this many fields, since its encoding is limited to 8 MiB.
const FIRST_REFERENCE: u64 = 1 << 27;

pub fn serialize<S: Serializer>(mapping: &Arc<Mapping>, serializer: S) -> Result<S::Ok, S::Error> {
    match register_encoded_value(mapping) {
        Some(position) => serializer.serialize_u64(FIRST_REFERENCE + position as u64),
        None => mapping.serialize(serializer),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<Mapping>, D::Error> {
    // postcard stores no length for a tuple, so the visitor reads as many elements as the field count says.
    deserializer.deserialize_tuple(usize::MAX, MappingVisitor)
}

struct MappingVisitor;

fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(elements: &mut A) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| A::Error::custom("the mapping is truncated"))
}

impl<'de> Visitor<'de> for MappingVisitor {
    type Value = Arc<Mapping>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a mapping or a reference to one")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let field_count: u64 = read_element(&mut elements)?;
        if let Some(position) = field_count.checked_sub(FIRST_REFERENCE) {
            return find_decoded_value(position)
                .ok_or_else(|| A::Error::custom(format_args!("no mapping precedes reference {position}")));
        }
        let fields = (0..field_count).map(|_| read_element(&mut elements)).collect::<Result<_, _>>()?;
        let mapping = Arc::new(Mapping { fields, rules: read_element(&mut elements)? }).intern_mapping();
        register_decoded_value(&mapping);
        Ok(mapping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FieldMapping, FieldType};
    use dunlin_core::ErrorKind;
    use dunlin_core::codec::{decode_message, encode_message, measure_message};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Shared(#[serde(with = "super")] Arc<Mapping>);

    fn create_mapping(field_count: usize) -> Arc<Mapping> {
        let create_field = |number| (format!("field{number}"), FieldMapping::new(FieldType::Keyword));
        Arc::new(Mapping { fields: (0..field_count).map(create_field).collect(), rules: Vec::new() })
    }

    #[test]
    fn encodes_each_of_interleaved_mappings_once_per_message() {
        let mappings = [0, 200, 300].map(create_mapping);
        let message = Vec::from_iter((0..999).map(|number| Shared(mappings[number % 3].clone())));
        for _ in 0..2 {
            let bytes = encode_message(&message).unwrap();
            assert_eq!(bytes.len(), 2 + measure_message(&mappings).unwrap() + 996 * 4);
            assert_eq!(measure_message(&message).unwrap(), bytes.len());
            assert_eq!(decode_message::<Vec<Shared>>(&bytes).unwrap(), message);
        }
    }

    #[test]
    fn decodes_records_that_repeat_a_mapping() {
        let mappings = [200, 0, 200].map(create_mapping);
        let decoded: [Shared; 3] = decode_message(&encode_message(&mappings).unwrap()).unwrap();
        assert!(Arc::ptr_eq(&decoded[0].0, &decoded[2].0));
        assert_eq!(decoded, mappings.map(Shared));
    }

    #[test]
    fn gives_a_nested_message_its_own_table() {
        #[derive(Debug, PartialEq, Clone, Serialize, Deserialize)]
        #[serde(from = "Vec<u8>", into = "Vec<u8>")]
        struct Nested(Arc<Mapping>);
        impl From<Nested> for Vec<u8> {
            fn from(nested: Nested) -> Self {
                encode_message(&Shared(nested.0)).unwrap()
            }
        }
        impl From<Vec<u8>> for Nested {
            fn from(bytes: Vec<u8>) -> Self {
                Self(decode_message::<Shared>(&bytes).unwrap().0)
            }
        }
        let [first, second] = [1, 2].map(create_mapping);
        let nested = [Nested(first.clone()), Nested(second.clone())];
        let message = (Shared(first.clone()), nested, [second.clone(), first, second].map(Shared));
        let bytes = encode_message(&message).unwrap();
        assert_eq!(decode_message::<(Shared, [Nested; 2], [Shared; 3])>(&bytes).unwrap(), message);
    }

    #[test]
    fn refuses_a_dangling_reference_and_a_truncated_mapping() {
        for field_count in [FIRST_REFERENCE - 1, FIRST_REFERENCE, u64::MAX] {
            let error = decode_message::<Shared>(&encode_message(&field_count).unwrap()).unwrap_err();
            assert_eq!(error.kind, ErrorKind::Corrupt);
        }
    }
}
