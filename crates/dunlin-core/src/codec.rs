//! The binary encoding of messages and stored records.
//!
//! Both use postcard, which encodes fields by position. A stored record is framed as
//! `magic (4 bytes) | version (u16 LE) | body | CRC-32 of all preceding bytes (u32 LE)`, and any change
//! to its type needs a new version. Each call encodes a shared value once: see [`crate::shared_values`].

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::shared_values::MessageScope;
use crate::{Result, format_error};

pub fn encode_message<T: Serialize + ?Sized>(message: &T) -> Result<Vec<u8>> {
    append_message(message, Vec::new())
}

/// postcard's own outputs call `memcpy` for each integer, though most have one byte.
struct VectorOutput<'a>(Vec<u8>, &'a mut dyn FnMut(usize) -> bool);

impl VectorOutput<'_> {
    #[cold]
    fn grow_buffer(&mut self, added_length: usize) -> postcard::Result<()> {
        if !self.1(self.0.len() + added_length) {
            return Err(postcard::Error::SerializeBufferFull);
        }
        // The space behind a long slice holds the fields that follow it without another copy.
        self.0.reserve(added_length + added_length / 64);
        Ok(())
    }
}

impl postcard::ser_flavors::Flavor for VectorOutput<'_> {
    type Output = Vec<u8>;

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.0.capacity() - self.0.len() < bytes.len() {
            self.grow_buffer(bytes.len())?;
        }
        match *bytes {
            [first] => self.0.push(first),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// Encodes `message` at the end of `buffer`.
pub fn append_message<T: Serialize + ?Sized>(message: &T, buffer: Vec<u8>) -> Result<Vec<u8>> {
    append_limited_message(message, buffer, &mut |_| Ok(()))
}

/// Before `buffer` grows, `check_length` gets the length that it needs. Its error ends the encoding.
pub fn append_limited_message<T: Serialize + ?Sized>(
    message: &T,
    buffer: Vec<u8>,
    check_length: &mut dyn FnMut(usize) -> Result<()>,
) -> Result<Vec<u8>> {
    let (_scope, mut refusal) = (MessageScope::enter(), None);
    let mut admit_length = |length| check_length(length).map_err(|error| refusal = Some(error)).is_ok();
    let result = postcard::serialize_with_flavor(message, VectorOutput(buffer, &mut admit_length));
    result.map_err(|error| refusal.unwrap_or_else(|| create_encoding_error::<T>(error)))
}

/// The length that [`encode_message`] would return.
pub fn measure_message<T: Serialize + ?Sized>(message: &T) -> Result<usize> {
    let _scope = MessageScope::enter();
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
        .map_err(create_encoding_error::<T>)
}

fn create_encoding_error<T: ?Sized>(error: postcard::Error) -> crate::Error {
    format_error!(Internal, "cannot encode {}: {error}", std::any::type_name::<T>())
}

pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decode_prefix(bytes).map(|(message, _)| message)
}

/// Also returns the bytes behind the value.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    let _scope = MessageScope::enter();
    postcard::take_from_bytes(bytes)
        .map_err(|error| format_error!(Corrupt, "cannot decode {}: {error}", std::any::type_name::<T>()))
}

/// Returns a record of any kind without its checksum, or else what is wrong with it.
pub fn strip_checksum(record: &[u8]) -> Result<&[u8], &'static str> {
    let (content, checksum) = record.split_last_chunk().ok_or("is truncated")?;
    (crc32fast::hash(content) == u32::from_le_bytes(*checksum)).then_some(content).ok_or("fails its checksum")
}

/// Identifies one kind of stored record and the version that this release writes.
#[derive(Clone, Copy, Debug)]
pub struct RecordFormat {
    pub name: &'static str,
    pub magic: [u8; 4],
    pub version: u16,
}

impl RecordFormat {
    pub fn encode_record<T: Serialize + ?Sized>(&self, record: &T) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(512);
        bytes.extend(self.magic.into_iter().chain(self.version.to_le_bytes()));
        bytes = append_message(record, bytes)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        Ok(bytes)
    }

    pub fn decode_record<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T> {
        self.decode_compatible_record(self.version, bytes)
    }

    /// Also reads the versions from `oldest_version` on, whose encodings must be valid in the present one.
    pub fn decode_compatible_record<T: DeserializeOwned>(
        &self,
        oldest_version: u16,
        bytes: &[u8],
    ) -> Result<T> {
        let name = self.name;
        let corrupt = |cause| format_error!(Corrupt, "{name} of {} bytes {cause}", bytes.len());
        let content = strip_checksum(bytes).map_err(corrupt)?;
        let versioned =
            content.strip_prefix(&self.magic).ok_or_else(|| corrupt("has another magic number"))?;
        let (version, body) = versioned.split_first_chunk().ok_or_else(|| corrupt("is truncated"))?;
        let version = u16::from_le_bytes(*version);
        if !(oldest_version..=self.version).contains(&version) {
            return Err(format_error!(
                Unsupported,
                "{name} has format version {version}, but this release reads version {}",
                self.version
            ));
        }
        decode_message(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorKind;

    const FORMAT: RecordFormat = RecordFormat { name: "test record", magic: *b"TEST", version: 1 };

    #[test]
    fn detects_every_flipped_byte_and_truncation() {
        let bytes = FORMAT.encode_record("payload").unwrap();
        assert_eq!(FORMAT.decode_record::<String>(&bytes).unwrap(), "payload");
        for index in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[index] ^= 1;
            assert_eq!(FORMAT.decode_record::<String>(&flipped).unwrap_err().kind, ErrorKind::Corrupt);
            assert_eq!(FORMAT.decode_record::<String>(&bytes[..index]).unwrap_err().kind, ErrorKind::Corrupt);
        }
    }

    #[test]
    fn refuses_newer_version() {
        let bytes = RecordFormat { version: 2, ..FORMAT }.encode_record("payload").unwrap();
        let error = FORMAT.decode_record::<String>(&bytes).unwrap_err();
        assert_eq!(error.message, "test record has format version 2, but this release reads version 1");
    }
}
