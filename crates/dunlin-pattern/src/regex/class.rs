//! Sets of characters.

/// A superset of the bytes at which an instruction can match. The last bit also stands for all bytes above ASCII, and
/// the first for the end of the text.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct ByteSet([u64; 2]);

impl ByteSet {
    pub const ALL: Self = Self([u64::MAX; 2]);

    pub fn from_bytes(bytes: impl IntoIterator<Item = u8>) -> Self {
        let bits = bytes.into_iter().fold(0_u128, |bits, byte| bits | 1 << byte.min(127));
        Self([bits as u64, (bits >> 64) as u64])
    }

    pub fn merge_with(self, other: Self) -> Self {
        Self([self.0[0] | other.0[0], self.0[1] | other.0[1]])
    }

    pub fn intersects(self, other: Self) -> bool {
        self.0[0] & other.0[0] | self.0[1] & other.0[1] != 0
    }

    #[inline(always)]
    pub fn matches_at(&self, text: &str, position: usize) -> bool {
        let bit = text.as_bytes().get(position).map_or(0, |&byte| byte.min(127));
        self.0[usize::from(bit >> 6)] >> (bit & 63) & 1 != 0
    }
}

#[derive(Debug)]
pub(super) struct CharacterClass {
    /// By byte. It is false above ASCII.
    has_ascii: [bool; 256],
    /// Ascending and inclusive.
    ranges: Vec<(char, char)>,
    pub first_bytes: ByteSet,
}

impl CharacterClass {
    pub fn new(ranges: Vec<(char, char)>) -> Self {
        let mut class = Self { has_ascii: [false; 256], ranges, first_bytes: ByteSet::default() };
        let bytes = Vec::from_iter((0..128).filter(|&byte| class.contains(char::from(byte))));
        bytes.iter().for_each(|&byte| class.has_ascii[usize::from(byte)] = true);
        let high_byte = class.ranges.last().filter(|range| !range.1.is_ascii()).map(|_| u8::MAX);
        class.first_bytes = ByteSet::from_bytes(bytes.into_iter().chain(high_byte));
        class
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.ranges[..])
    }

    pub fn find_only_character(&self) -> Option<char> {
        if let [(first, last)] = self.ranges[..] { (first == last).then_some(first) } else { None }
    }

    /// In bytes.
    pub fn get_max_length(&self) -> usize {
        self.ranges.last().map_or(0, |range| range.1.len_utf8())
    }

    pub fn contains(&self, character: char) -> bool {
        let index = self.ranges.partition_point(|range| range.1 < character);
        self.ranges.get(index).is_some_and(|range| range.0 <= character)
    }

    /// The position after the character at `position`, if that is in the class.
    #[inline(always)]
    pub fn skip_character(&self, text: &str, position: usize) -> Option<usize> {
        let byte = *text.as_bytes().get(position)?;
        match self.has_ascii[usize::from(byte)] {
            true => Some(position + 1),
            false if byte.is_ascii() => None,
            false => self.skip_multibyte_character(text, position),
        }
    }

    #[inline(never)]
    fn skip_multibyte_character(&self, text: &str, position: usize) -> Option<usize> {
        let character = text.get(position..)?.chars().next()?;
        self.contains(character).then(|| position + character.len_utf8())
    }

    /// The first position from `position` on whose character is not in the class, or `limit`.
    #[inline(always)]
    pub fn skip_run(&self, text: &str, mut position: usize, limit: usize) -> usize {
        while position < limit
            && let Some(next_position) = self.skip_character(text, position)
        {
            position = next_position;
        }
        position
    }
}
