//! The session token of a request: the client's, and what its connection has read.
//!
//! The connection's token constrains the views of owners. It hides no cached view and is never sent back, since a proxy
//! shares one connection between clients.
//!
//! Invariant: an encoded token has at most `MAX_TOKEN_LENGTH` bytes. See `journal/session-tokens.md`.

use std::sync::Arc;

use dunlin_core::{Error, Result, SessionToken};
use http::HeaderMap;
use http::header::{COOKIE, HeaderName};
use parking_lot::Mutex;

pub(crate) const SESSION_HEADER: HeaderName = HeaderName::from_static("x-dunlin-session");
pub(crate) const SESSION_COOKIE_PREFIX: &str = "dunlin_session=";
/// A response has the token twice, and all its headers must fit in 2 KB.
const MAX_TOKEN_LENGTH: usize = 800;
const UNLISTED_SEARCHES_PREFIX: &str = "u.";

/// What a session depends on, in ascending order of what it demands of a search.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Dependency {
    /// Only on searches. No confirmed search goes backward even without a token, so the sequence numbers may be dropped.
    #[default]
    Searches,
    /// On the writes and gets that the sequence numbers cover.
    ListedWrites,
    /// On writes or gets whose sequence numbers did not fit. Searches wait for every acknowledged write.
    UnlistedWrites,
}

impl Dependency {
    fn get_prefix(self) -> &'static str {
        match self {
            Self::Searches => "s.",
            Self::ListedWrites => "",
            Self::UnlistedWrites => "w.",
        }
    }
}

#[derive(Default)]
struct ClientToken {
    dependency: Dependency,
    sequences: SessionToken,
    /// The sequence numbers of earlier searches did not fit, so a stale view may be older than what they showed.
    has_unlisted_searches: bool,
}

impl ClientToken {
    fn decode(text: &str) -> Result<Self> {
        let listed_text = text.strip_prefix(UNLISTED_SEARCHES_PREFIX);
        let (has_unlisted_searches, text) = (listed_text.is_some(), listed_text.unwrap_or(text));
        let (dependency, text) = [Dependency::Searches, Dependency::UnlistedWrites]
            .into_iter()
            .find_map(|dependency| Some((dependency, text.strip_prefix(dependency.get_prefix())?)))
            .unwrap_or((Dependency::ListedWrites, text));
        Ok(Self { dependency, sequences: SessionToken::decode(text)?, has_unlisted_searches })
    }

    fn encode(&self) -> Result<String> {
        let prefix = if self.has_unlisted_searches { UNLISTED_SEARCHES_PREFIX } else { "" };
        let encode_text = |sequences: &SessionToken| {
            Result::<_>::Ok([prefix, self.dependency.get_prefix(), &sequences.encode()?].concat())
        };
        let mut text = encode_text(&self.sequences)?;
        if text.len() > MAX_TOKEN_LENGTH && self.sequences.has_index_sequences() {
            let mut sequences = self.sequences.clone();
            while text.len() > MAX_TOKEN_LENGTH && sequences.shorten_index_sequences() {
                text = encode_text(&sequences)?;
            }
        }
        match self.dependency {
            _ if text.len() <= MAX_TOKEN_LENGTH => Ok(text),
            Dependency::Searches => Self { has_unlisted_searches: true, ..Self::default() }.encode(),
            _ => Self { dependency: Dependency::UnlistedWrites, ..Self::default() }.encode(),
        }
    }
}

#[derive(Default)]
pub(crate) struct ConnectionSession(Mutex<SessionToken>);

impl ConnectionSession {
    pub fn get_token(&self) -> SessionToken {
        self.0.lock().clone()
    }
}

pub(crate) struct Session {
    /// `None` until the request reads or writes, unless the client sent a token.
    token: Mutex<Option<ClientToken>>,
    is_from_cookie: bool,
    connection: Arc<ConnectionSession>,
}

impl Session {
    /// An invalid header is an error. An invalid cookie is ignored, since its user cannot easily remove it.
    pub fn read_from(headers: &HeaderMap, connection: Arc<ConnectionSession>) -> Result<Self> {
        let list_values = |name| headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
        let header_token = list_values(SESSION_HEADER).find(|text| !text.is_empty());
        let token = match header_token {
            Some(text) => Some(ClientToken::decode(text)?),
            None => list_values(COOKIE).flat_map(|cookies| cookies.split(';')).find_map(|cookie| {
                ClientToken::decode(cookie.trim().strip_prefix(SESSION_COOKIE_PREFIX)?).ok()
            }),
        };
        let is_from_cookie = header_token.is_none() && token.is_some();
        Ok(Self { token: Mutex::new(token), is_from_cookie, connection })
    }

    pub fn is_from_cookie(&self) -> bool {
        self.is_from_cookie
    }

    /// Forgets the request's cookie if `error` says that another cluster issued it, as when the data directory was
    /// wiped. Returns whether the read should be repeated. The response then replaces the cookie.
    pub fn discard_foreign_cookie(&self, error: &Error) -> bool {
        let is_foreign = self.is_from_cookie && error.message.contains(dunlin_core::FOREIGN_TOKEN_MESSAGE);
        if is_foreign {
            // The token may also stand for writes to this cluster, whose sequence numbers the foreign ones hid.
            let mut token = self.token.lock();
            let has_writes = token.take().is_some_and(|token| token.dependency != Dependency::Searches);
            let dependency = if has_writes { Dependency::UnlistedWrites } else { Dependency::Searches };
            *token = Some(ClientToken { dependency, ..ClientToken::default() });
        }
        is_foreign
    }

    /// What a search must include.
    pub fn get_requirement(&self) -> SessionToken {
        let mut requirement = self.connection.0.lock().restrict_to_owners();
        self.token.lock().iter().for_each(|token| requirement.merge_token(&token.sequences));
        requirement
    }

    /// The highest sequence number of `shard` that the connection has read.
    pub fn get_connection_sequence(&self, shard: dunlin_core::ShardId) -> dunlin_core::SequenceNumber {
        self.connection.0.lock().get_sequence(shard)
    }

    /// Whether a search must include every acknowledged write.
    pub fn waits_for_writes(&self) -> bool {
        self.token.lock().as_ref().is_some_and(|token| token.dependency == Dependency::UnlistedWrites)
    }

    pub fn has_unlisted_searches(&self) -> bool {
        self.token.lock().as_ref().is_some_and(|token| token.has_unlisted_searches)
    }

    fn extend_token(&self, dependency: Dependency, sequences: &SessionToken) {
        let mut token = self.token.lock();
        let token = token.get_or_insert_default();
        token.dependency = token.dependency.max(dependency);
        token.sequences.merge_token(sequences);
    }

    pub fn record_write(&self, written: &SessionToken) {
        self.extend_token(Dependency::ListedWrites, written);
    }

    /// A get may return a write that no search shows yet.
    pub fn record_read(&self, read: &SessionToken) {
        self.record_write(read);
        self.connection.0.lock().merge_token(read);
    }

    /// For gets that follow the response's headers, so that the token cannot list them.
    pub fn record_unlisted_reads(&self) {
        self.extend_token(Dependency::UnlistedWrites, &SessionToken::default());
    }

    pub fn record_search(&self, read: &SessionToken) {
        self.extend_token(Dependency::Searches, read);
        self.connection.0.lock().merge_token(read);
    }

    pub fn encode_token(&self) -> Result<Option<String>> {
        self.token.lock().as_ref().map(ClientToken::encode).transpose()
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::{SequenceNumber, ShardId};

    use super::*;

    #[test]
    fn connection_constrains_only_the_views_of_owners() {
        let (connection, shard, mut read) = (Arc::default(), ShardId(1), SessionToken::default());
        let create_session = || Session::read_from(&HeaderMap::new(), Arc::clone(&connection)).unwrap();
        read.advance_shard(shard, SequenceNumber(7));
        create_session().record_search(&read);
        let requirement = create_session().get_requirement();
        assert_eq!((requirement.get_sequence(shard).0, requirement.get_common_sequence(shard).0), (7, 0));
    }

    #[test]
    fn bounds_the_token_and_waits_only_for_unlisted_writes() {
        for (shard_count, is_write, expected_wait) in
            [(50, true, false), (480, true, true), (480, false, false)]
        {
            let mut sequences = SessionToken::default();
            (0..shard_count)
                .for_each(|shard| sequences.advance_shard(ShardId(shard), SequenceNumber(1 << 40)));
            let mut session = Session::read_from(&HeaderMap::new(), Arc::default()).unwrap();
            if is_write {
                session.record_write(&sequences);
            }
            for _ in 0..2 {
                session.record_search(&sequences);
                let token = session.encode_token().unwrap().unwrap();
                assert!(token.len() <= MAX_TOKEN_LENGTH);
                let headers = HeaderMap::from_iter([(SESSION_HEADER, token.parse().unwrap())]);
                session = Session::read_from(&headers, Arc::default()).unwrap();
                assert_eq!(session.waits_for_writes(), expected_wait);
                assert_eq!(session.get_requirement() == sequences, shard_count == 50);
                assert_eq!(session.has_unlisted_searches(), shard_count == 480 && !is_write);
            }
        }
    }
}
