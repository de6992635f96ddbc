use super::*;

fn format_instant(format: &str, nanoseconds: i64, zone: &str) -> String {
    let mut text = String::new();
    DateFormat::parse(format).unwrap().write_date(&mut text, nanoseconds, &parse_time_zone(zone).unwrap());
    text
}

fn parse_instant(text: &str) -> i64 {
    text.parse::<jiff::Timestamp>().unwrap().as_nanosecond() as i64
}

#[test]
fn parses_formats() {
    let default = "strict_date_optional_time||epoch_millis";
    for (format, text, round_up, expected) in [
        (default, "2026", false, "2026-01-01T00:00:00Z"),
        (default, "2026-03", true, "2026-03-01T23:59:59.999999999Z"),
        (default, "2026-01-02T03:04:05,5+01:00", true, "2026-01-02T02:04:05.5Z"),
        (default, "2026-01-02T03:04-0530", false, "2026-01-02T08:34:00Z"),
        (default, "1767323045500", false, "2026-01-02T03:04:05.5Z"),
        ("epoch_second", "-1.25", false, "1969-12-31T23:59:58.75Z"),
        ("epoch_second", "10", true, "1970-01-01T00:00:10.999999999Z"),
        ("date_optional_time", "2026-1-2T3:4", false, "2026-01-02T03:04:00Z"),
        ("dd/MMM/yyyy:HH:mm:ss Z", "02/Jan/2026:03:04:05 +0200", false, "2026-01-02T01:04:05Z"),
        ("yyyyMMdd h:mm a", "20260102 12:30 AM", false, "2026-01-02T00:30:00Z"),
        ("week_date", "2026-W01-1", false, "2025-12-29T00:00:00Z"),
        ("basic_ordinal_date", "2026032", false, "2026-02-01T00:00:00Z"),
    ] {
        let parsed = DateFormat::parse(format).unwrap().parse_date(text, &TimeZone::UTC, round_up);
        assert_eq!(parsed, Some(parse_instant(expected)), "{text}");
    }
    for text in ["", "2026-04-31", "2026-1-2", "2026-01-02T25", "yesterday", "2026-01-02Té"] {
        assert_eq!(DateFormat::default().parse_date(text, &TimeZone::UTC, false), None, "{text}");
    }
    assert_eq!(
        DateFormat::default()
            .parse_date("9999-12-31", &TimeZone::UTC, true)
            .map(dunlin_core::convert_to_milliseconds),
        Some(253_402_300_799_999)
    );
    assert!(DateFormat::parse("yyyy-bb").unwrap_err().message.contains("[b]"));
    assert!(parse_time_zone("Mars/Olympus").is_err());
}

#[test]
fn refuses_components_that_conflict() {
    for (format, valid_text, conflicting_text) in [
        ("H:mm a", "15:04 PM", "3:04 PM"),
        ("H:mm a", "0:04 AM", "12:04 AM"),
        ("k a", "24 AM", "3 PM"),
        ("H (h)", "15 (3)", "15 (4)"),
        ("EEE yyyy-MM-dd", "Fri 2026-01-02", "Mon 2026-01-02"),
        ("yyyy-MM-dd D", "2026-02-01 32", "2026-02-01 33"),
        ("yyyy-MM-dd MMM", "2026-02-01 Feb", "2026-02-01 Mar"),
    ] {
        let parse_date = |text| DateFormat::parse(format).unwrap().parse_date(text, &TimeZone::UTC, false);
        assert!(parse_date(valid_text).is_some(), "{valid_text}");
        assert_eq!(parse_date(conflicting_text), None, "{conflicting_text}");
    }
}

#[test]
fn reads_zone_abbreviations() {
    let format = DateFormat::parse("yyyy-MM-dd HH:mm z").unwrap();
    for (text, expected) in [
        ("2026-10-25 02:30 CET", Some("2026-10-25T01:30:00Z")),
        ("2026-10-25 02:30 CEST", Some("2026-10-25T00:30:00Z")),
        ("2026-10-25 03:30 EET", Some("2026-10-25T01:30:00Z")),
        ("2026-10-25 02:30 Europe/Berlin", Some("2026-10-25T00:30:00Z")),
        ("2026-03-29 02:30 CET", Some("2026-03-29T01:30:00Z")),
        ("2026-03-02 12:00 MSK", Some("2026-03-02T09:00:00Z")),
        ("2013-03-02 12:00 MSK", Some("2013-03-02T08:00:00Z")),
        ("2026-03-02 12:00 ACDT", Some("2026-03-02T01:30:00Z")),
        ("2026-03-02 12:00 IST", None),
    ] {
        assert_eq!(format.parse_date(text, &TimeZone::UTC, false), expected.map(parse_instant), "{text}");
    }
}

#[test]
fn writes_formats() {
    let instant = parse_instant("2026-01-02T03:04:05.00612Z");
    for (format, zone, expected) in [
        ("strict_date_optional_time", "UTC", "2026-01-02T03:04:05.006Z"),
        ("strict_date_optional_time_nanos", "Asia/Kolkata", "2026-01-02T08:34:05.00612+05:30"),
        ("epoch_millis", "UTC", "1767323045006.12"),
        ("EEE, d MMMM yy hh 'o''clock' a Z", "-08:00", "Thu, 1 January 26 07 o'clock PM -0800"),
    ] {
        assert_eq!(format_instant(format, instant, zone), expected);
    }
}

#[test]
fn writes_every_64_bit_count_of_milliseconds() {
    for (milliseconds, expected) in [
        (253_402_300_800_000, "+10000-01-01T00:00:00.000Z"),
        (i64::MAX, "+292278994-08-17T07:12:55.807Z"),
        (i64::MIN, "-292275055-05-16T16:47:04.192Z"),
    ] {
        let mut text = String::new();
        DateFormat::default().write_nanoseconds(
            &mut text,
            i128::from(milliseconds) * 1_000_000,
            &TimeZone::UTC,
        );
        assert_eq!(text, expected);
    }
}

#[test]
fn evaluates_date_math() {
    let now = parse_instant("2026-03-29T12:34:56Z");
    for (text, zone, round_up, expected) in [
        ("now-1h/m", "UTC", false, "2026-03-29T11:34:00Z"),
        ("now/w", "UTC", true, "2026-03-29T23:59:59.999999999Z"),
        ("now-1d", "Europe/Berlin", false, "2026-03-28T13:34:56Z"),
        ("now/d", "Europe/Berlin", false, "2026-03-28T23:00:00Z"),
        ("2026-01-31||+1M", "UTC", true, "2026-02-28T00:00:00Z"),
    ] {
        let zone = parse_time_zone(zone).unwrap();
        let result = DateFormat::default().evaluate_date_math(text, now, &zone, round_up);
        assert_eq!(result, Ok(parse_instant(expected)), "{text}");
    }
    for text in ["now-", "now*2d", "now/2d", "now+1é", "now+99999999999y"] {
        assert!(
            DateFormat::default().evaluate_date_math(text, now, &TimeZone::UTC, false).is_err(),
            "{text}"
        );
    }
}

#[test]
fn buckets_tile_time_across_zone_transitions() {
    let start = parse_instant("2018-01-01T00:00:00Z") / NANOSECONDS_PER_MILLISECOND;
    for zone in ["UTC", "Europe/Berlin", "America/Sao_Paulo", "Australia/Lord_Howe"] {
        for interval in [
            Interval::Fixed(5_400_000),
            Interval::Fixed(86_400_000),
            Interval::Calendar(CalendarUnit::Hour),
            Interval::Calendar(CalendarUnit::Day),
            Interval::Calendar(CalendarUnit::Quarter),
        ] {
            let rounding = Rounding::new(interval, parse_time_zone(zone).unwrap(), 60_000);
            let mut bucket = rounding.round_down(start);
            while bucket < start + 366 * 86_400_000 {
                let next = rounding.next_bucket(bucket);
                assert_eq!(rounding.round_down(next), next, "{zone} {interval:?}");
                assert_eq!(rounding.round_down(next - 1), bucket, "{zone} {interval:?}");
                bucket = next;
            }
        }
    }
}

#[test]
fn spans_agree_with_rounding_each_minute_around_zone_transitions() {
    let calendar_intervals = [CalendarUnit::Hour, CalendarUnit::Day, CalendarUnit::Week, CalendarUnit::Month];
    let intervals = calendar_intervals
        .map(Interval::Calendar)
        .into_iter()
        .chain([5_400_000, 86_400_000].map(Interval::Fixed));
    for (zone, transition) in [
        ("America/St_Johns", "2010-11-07T02:31:00Z"),
        ("America/Goose_Bay", "2009-11-01T03:01:00Z"),
        ("Antarctica/Casey", "2010-03-04T15:00:00Z"),
        ("America/Havana", "2018-11-04T05:00:00Z"),
        ("America/Sao_Paulo", "2018-11-04T03:00:00Z"),
        ("Pacific/Apia", "2011-12-30T10:00:00Z"),
    ] {
        let transition = parse_instant(transition) / NANOSECONDS_PER_MILLISECOND;
        let times = Vec::from_iter((-1_500..1_500).map(|minute| transition + minute * 60_000));
        for (interval, offset) in
            intervals.clone().flat_map(|interval| [(interval, 0), (interval, 1_800_000)])
        {
            let (rounding, mut span_count) =
                (Rounding::new(interval, parse_time_zone(zone).unwrap(), offset), 0);
            let find_first = |min_time| {
                let index = times.partition_point(|&time| time < min_time);
                Some((index, *times.get(index)?))
            };
            for (index, span) in rounding.list_spans(find_first) {
                span_count += 1;
                for &time in times[index..].iter().take_while(|&&time| time < span.end) {
                    assert_eq!(rounding.round_down(time), span.key, "{zone} {interval:?} {offset} {time}");
                    assert_eq!(
                        rounding.next_bucket(time),
                        rounding.next_bucket(span.key),
                        "{zone} {interval:?} {time}"
                    );
                }
            }
            assert!(span_count < 60, "{zone} {interval:?} has {span_count} spans");
        }
    }
}
