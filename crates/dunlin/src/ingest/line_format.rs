//! The named formats of text lines. Each says where a line's time is, and how it is written.

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum LineFormat {
    /// 2026-01-02T03:04:05 or 2026-01-02 03:04:05, also in RFC 5424 syslog
    Iso8601,
    /// Jan  2 03:04:05, in RFC 3164 syslog and journalctl
    Syslog,
    /// [02/Jan/2026:03:04:05 +0000], in access logs
    Access,
    /// 2026/01/02 03:04:05, also in Go's logs
    NginxError,
    /// Fri Jan 02 03:04:05 2026
    ApacheError,
    /// Fri 2026-01-02 03:04:05, from journalctl -o short-full
    JournalFull,
    /// 02/Jan/2026 03:04:05
    Django,
    /// 02-Jan-2026 03:04:05, also in PHP's logs
    Tomcat,
    /// 02 Jan 2026 03:04:05
    Redis,
    /// 2026.01.02 03:04:05
    Clickhouse,
    /// Fri, 02 Jan 2026 03:04:05
    Rfc2822,
    /// Jan 02, 2026 03:04:05, from java.util.logging
    Java,
    /// I0102 03:04:05, in Kubernetes' own logs
    Klog,
    /// 1767323045.000, from journalctl -o short-unix and Squid
    Epoch,
    /// A key such as time or ts, with a time in any of these formats
    Logfmt,
    /// A container runtime's prefix, such as 2026-01-02T03:04:05Z stdout F
    Cri,
}

pub const ISO_8601_FORMAT: &str = "%Y-%m-%dT%H:%M:%S";
/// After the level's initial.
pub const KLOG_FORMAT: &str = "%m%d %H:%M:%S";
/// A fraction, `AM` or `PM`, a zone and a missing year may follow each. A space matches any amount of whitespace.
pub const TIME_FORMATS: [(LineFormat, &str); 16] = [
    (LineFormat::Iso8601, ISO_8601_FORMAT),
    (LineFormat::Iso8601, "%Y-%m-%d %H:%M:%S"),
    (LineFormat::Syslog, "%b %d %H:%M:%S"),
    (LineFormat::Access, "%d/%b/%Y:%H:%M:%S"),
    (LineFormat::NginxError, "%Y/%m/%d %H:%M:%S"),
    (LineFormat::ApacheError, "%a %b %d %H:%M:%S"),
    (LineFormat::JournalFull, "%a %Y-%m-%d %H:%M:%S"),
    (LineFormat::Syslog, "%b %d %Y %H:%M:%S"),
    (LineFormat::Django, "%d/%b/%Y %H:%M:%S"),
    (LineFormat::Tomcat, "%d-%b-%Y %H:%M:%S"),
    (LineFormat::Redis, "%d %b %Y %H:%M:%S"),
    (LineFormat::Clickhouse, "%Y.%m.%d %H:%M:%S"),
    (LineFormat::Rfc2822, "%a, %d %b %Y %H:%M:%S"),
    (LineFormat::Java, "%b %d, %Y %H:%M:%S"),
    // Kibana's CSV export.
    (LineFormat::Java, "%b %d, %Y @ %H:%M:%S"),
    // `date` in some locales.
    (LineFormat::Rfc2822, "%a %d %b %Y %H:%M:%S"),
];

impl LineFormat {
    pub fn format_name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
    }
}
