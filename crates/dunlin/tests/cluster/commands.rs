//! `dunlin ingest`, `search`, `tail`, `status` and `verify`.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use dunlin_blob::{BlobServer, BlobServerConfig, Profile};
use dunlin_core::Environment;
use dunlin_store::{S3Backend, Store};
use jiff::{SignedDuration, Timestamp};
use reqwest::Method;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use crate::harness::{Api, DUNLIN, DevCluster, wait_until};

const SMALL_CLUSTER: [&str; 8] =
    ["--indexers", "1", "--searchers", "1", "--coordinators", "1", "--profile", "none"];

struct CommandOutput {
    is_success: bool,
    stdout: String,
    stderr: String,
}

fn spawn_command(url: &str, arguments: &[&str]) -> Child {
    let mut command = Command::new(DUNLIN);
    command.args(arguments).env("DUNLIN_URL", url).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

async fn wait_for_output(child: Child) -> CommandOutput {
    let output = child.wait_with_output().await.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    CommandOutput { is_success: output.status.success(), stdout, stderr }
}

async fn run_with_input(url: &str, arguments: &[&str], input: &[u8]) -> CommandOutput {
    let mut child = spawn_command(url, arguments);
    // A command that fails early closes its standard input.
    let _ = child.stdin.take().unwrap().write_all(input).await;
    wait_for_output(child).await
}

fn format_numbers(numbers: std::ops::Range<u64>) -> String {
    numbers.map(|number| format!("{}\n", json!({"number": number}))).collect()
}

#[tokio::test]
async fn ingest_reports_refused_lines_and_search_escapes_control_characters() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    let (url, path) = (&cluster.api.url, cluster.directory.path().join("input.log"));
    let lines: [&[u8]; 6] = [
        "\u{feff}{\"@timestamp\":\"2026-01-02T03:04:05Z\",\"message\":\"журнал\",\"n\":1.50}".as_bytes(),
        b"  ",
        b"{\"@timestamp\":\"yesterday\"}",
        &vec![b'x'; 17 << 20],
        "{main} \u{1b}[2J \u{9b}0m \u{202e} \"quoted\"".as_bytes(),
        b"no final newline",
    ];
    std::fs::write(&path, lines.join(&b"\r\n"[..])).unwrap();
    let output = run_with_input(url, &["ingest", path.to_str().unwrap(), "--index", "files"], b"").await;
    assert!(!output.is_success);
    assert_eq!(output.stdout, "Stored 3 lines in files.\n", "{}", output.stderr);
    let prefixes: Vec<&str> = output.stderr.lines().filter_map(|line| line.split(':').next()).collect();
    assert_eq!(prefixes, ["line 3", "line 4", "note", "error"]);
    let output = run_with_input(url, &["search", "--index", "absent-*"], b"").await;
    assert!(output.is_success && output.stderr.contains("no index matches"), "{}", output.stderr);

    let text = cluster.run_command(&["search"]).await;
    let rows: Vec<&str> = text.lines().collect();
    assert_eq!(rows.len(), 3);
    assert_eq!(rows[0], "2026-01-02T03:04:05.000Z files журнал n=1.50");
    assert!(rows[1].ends_with(r#" files {main} \u001b[2J \u009b0m \u202e "quoted""#), "{text}");
    assert!(rows[2].ends_with(" files no final newline"), "{text}");
    assert_eq!(cluster.run_command(&["search", "-n", "1"]).await.trim_end(), rows[2]);
    let text = cluster.run_command(&["search", "quoted", "--json", "--since", "1d"]).await;
    assert!(text.trim_end().chars().all(|character| matches!(character, ' '..='~')), "{text:?}");
    assert_eq!(serde_json::from_str::<Value>(&text).unwrap()["message"], str::from_utf8(lines[4]).unwrap());

    for (arguments, input, expected_cause) in [
        (&["ingest", "-"][..], &b"\x1f\x8b\x08"[..], "gzip"),
        (&["ingest", "-", "--index", "A/b"], b"text", "--index"),
        (&["ingest", "-", "--format", "ndjson"], b"[1]", "line 1: not a JSON object"),
        (&["ingest", "-", "--format", "ndjson"], b"{\"message\":\"truncated", "line 1: invalid JSON"),
        (&["ingest", "-"], b"caf\xe9 closed", "--encoding latin1"),
        (&["ingest", "-", "--encoding", "ebcdic"], b"", "encoding label"),
        (&["search", "--index", "absent"], b"", "absent"),
        (&["search", "--since", "15"], b"", "a duration such as"),
        (&["search", "--since", "1h", "--until", "2h"], b"", "not before --until"),
        (&["search", "level:(unclosed"], b"", "400"),
        (&["search", "(one -two"], b"", "double quotes"),
        (&["search", "(one OR two"], b"", "double quotes"),
    ] {
        let output = run_with_input(url, arguments, input).await;
        assert!(!output.is_success && output.stderr.contains(expected_cause), "{}", output.stderr);
    }
    let output = run_with_input(url, &["ingest", "-", "--encoding", "latin1"], b"caf\xe9 closed").await;
    assert!(output.is_success && output.stderr.contains("--time-format"), "{}", output.stderr);
    let text = cluster.run_command(&["search", "closed"]).await;
    assert!(text.contains("caf\u{fffd} closed") && text.contains("café closed"), "{text}");
}

#[tokio::test]
async fn query_and_patterns_print_tables() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    let (url, disk_message) = (&cluster.api.url, "=disk 7 \u{1b}[2Jis full");
    let messages = [
        (0, "took 1ms"),
        (10, "took 2ms"),
        (11, "took 3ms"),
        (21, "took 5ms"),
        (22, "took 4ms"),
        (23, disk_message),
    ];
    let lines = messages.map(|(minute, text)| {
        format!("{}\n", json!({"@timestamp": format!("2026-01-02T03:{minute:02}:00Z"), "message": text}))
    });
    assert!(run_with_input(url, &["ingest", "-"], lines.concat().as_bytes()).await.is_success);

    let window = [
        "patterns",
        "--index",
        "logs-*,-other*",
        "--since",
        "2026-01-02 03:20",
        "--until",
        "2026-01-02 03:30",
    ];
    let output = run_with_input(url, &window, b"").await;
    let expected_lines = [
        "count  earlier_count  first_time                pattern       example",
        "    2              2  2026-01-02T03:21:00.000Z  took          took 5ms",
        r"    1              0  2026-01-02T03:23:00.000Z  disk is full  =disk 7 \u001b[2Jis full",
    ];
    assert_eq!(Vec::from_iter(output.stdout.lines()), expected_lines, "{}", output.stderr);
    assert_eq!(output.stderr, "2 of 2 patterns in 3 matching lines\n");
    let text =
        cluster.run_command(&[&window[..], &["--order", "growth", "--json", "-n", "1"]].concat()).await;
    let row: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!((&row["pattern"], &row["example"]), (&json!(".*?disk.+?is.+?full.*?"), &json!(disk_message)));
    let text = cluster.run_command(&["patterns", "took"]).await;
    assert_eq!(text.lines().last(), Some("    5  2026-01-02T03:00:00.000Z  took     took 1ms"));

    let query = b"FROM logs-* | STATS n = COUNT(*), start = LEFT(MIN(message), 5)";
    let output = run_with_input(url, &["query", "-", "--csv", "--since", "2026-01-02 03:20"], query).await;
    assert_eq!(output.stdout, "\u{feff}\"n\",\"start\"\r\n\"3\",\"'=disk\"\r\n", "{}", output.stderr);
    let output = run_with_input(url, &["query", "FROM logs-* | KEEP absent"], b"").await;
    assert!(!output.is_success && output.stderr.contains("line 1:20: Unknown column"), "{}", output.stderr);
}

#[tokio::test]
async fn ingest_reports_what_a_pipeline_made_of_its_lines() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    let processors = json!([
        {"drop": {"if": "ctx.order == 0"}},
        {"set": {"field": "_id", "value": "{{order}}"}},
        {"set": {"field": "_index", "value": "routed"}},
    ]);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for (path, body) in [
        ("_ingest/pipeline/orders", json!({"processors": processors})),
        ("inbox", json!({"settings": {"default_pipeline": "orders"}})),
    ] {
        let request = client.put(format!("{}/{path}", cluster.api.url)).body(body.to_string());
        request.send().await.unwrap().error_for_status().unwrap();
    }
    let input = [0, 1, 1, 2].map(|order| format!("{}\n", json!({"order": order}))).concat();
    let output =
        run_with_input(&cluster.api.url, &["ingest", "-", "--index", "inbox"], input.as_bytes()).await;
    assert_eq!((output.is_success, output.stdout.as_str()), (false, "Stored 2 lines in inbox.\n"));
    assert!(
        output.stderr.contains("line 3: ") && output.stderr.contains("dropped 1 lines"),
        "{}",
        output.stderr
    );
}

#[tokio::test]
async fn ingest_infers_year_from_file_redirected_to_standard_input() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "Mar  5 10:00:00 host app: started\n").unwrap();
    let modification_time: Timestamp = "2019-06-01T00:00:00Z".parse().unwrap();
    file.as_file().set_modified(modification_time.try_into().unwrap()).unwrap();
    for (index, path) in [("path", file.path().to_str().unwrap()), ("redirected", "-")] {
        let mut command = Command::new(DUNLIN);
        command.args(["ingest", path, "--index", index, "--url", &cluster.api.url]);
        let output = command.stdin(file.reopen().unwrap()).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        let text = cluster.run_command(&["search", "--index", index]).await;
        assert!(text.starts_with("2019-03-05T10:00:00.000Z "), "{text}");
    }
}

#[tokio::test]
async fn search_pages_through_time_ranges_with_context_and_exports() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    // 100 lines a second from 2026-01-01T00:00:00Z.
    let format_line = |number: u64| {
        let host = ["web", "web-2"][number as usize % 2];
        format!("{}\n", json!({"ts": 1_767_225_600 + number / 100, "number": number, "host": {"name": host}}))
    };
    let last_line =
        r#"{"@timestamp":"2026-02-01","number":-1.50,"=note":"=1+\"2\",\n3","id":12345678901234567890123}"#;
    let input = (0..12_000).map(format_line).collect::<String>() + last_line;
    let input = zstd::encode_all(input.as_bytes(), 1).unwrap();
    assert!(run_with_input(&cluster.api.url, &["ingest", "-", "--index", "a"], &input).await.is_success);
    for (arguments, expected_numbers) in [
        (&["--all", "--until", "2026-02-01"][..], Vec::from_iter(0..12_000)),
        (&["number:>=0", "-n", "11000"], (1_000..12_000).collect()),
        (&["--oldest-first", "-n", "2"], vec![0, 1]),
        (&["--since", "2026-01-01 00:00:01", "--until", "2026-01-01T01:00:02+01:00"], (100..200).collect()),
        (&["number:7 web"], vec![7]),
        (&["number:(100 OR 102 OR 201)", "-C", "1"], vec![98, 100, 102, 104, 199, 201, 203]),
        (&["number:100", "-C", "1", "--context-fields", ""], vec![99, 100, 101]),
        (&["number:100", "-C", "1", "--context-fields", "host.name,ts"], vec![100, 102]),
        (&["number:0", "-C", "3000"], (0..=6_000).step_by(2).collect()),
    ] {
        let text = cluster.run_command(&[&["search", "--json"], arguments].concat()).await;
        let read_number = |line| serde_json::from_str::<Value>(line).unwrap()["number"].as_u64().unwrap();
        assert!(text.lines().map(read_number).eq(expected_numbers), "{arguments:?}: {text:.500}");
    }
    let text = cluster.run_command(&["search", "number:(100 OR 102 OR 201)", "-C", "1"]).await;
    assert_eq!(text.lines().map(|line| &line[..1]).collect::<String>(), " >> - > ");
    let expected_rows = [
        "\u{feff}'_index','`@timestamp','ts','number','host.name','`=note','id'\r\n",
        "'a','2026-01-01T00:00:00Z','1767225600','0','web','',''\r\n",
        "'a','2026-02-01','','-1.50','','`=1+''2'',\n3','12345678901234567890123'\r\n",
    ];
    let text = cluster.run_command(&["search", "number:<1", "--csv"]).await;
    assert_eq!(text, expected_rows.concat().replace('\'', "\"").replace('`', "'"));
}

#[tokio::test]
async fn context_compares_text_hosts_exactly_and_closes_its_point_in_time() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    let mappings = json!({"mappings": {"properties": {"host": {"type": "text"}}}});
    cluster.api.fetch_json(Method::PUT, "/a", mappings).await;
    let format_line = |number: usize| {
        let host = ["web", "-"].get(number % 50).unwrap_or(&"web-canary");
        format!("{}\n", json!({"ts": 1_767_225_600 + number, "number": number, "host": host}))
    };
    for (index, input) in [("a", (0..200).map(format_line).collect()), ("b", format_line(50))] {
        let arguments = ["ingest", "-", "--index", index];
        assert!(run_with_input(&cluster.api.url, &arguments, input.as_bytes()).await.is_success);
    }
    for (query, expected_numbers) in [("number:100", [0, 50, 100, 150]), ("number:101", [1, 51, 101, 151])] {
        let text = cluster.run_command(&["search", "--json", query, "-C", "2"]).await;
        let read_number = |line| serde_json::from_str::<Value>(line).unwrap()["number"].as_u64().unwrap();
        assert!(text.lines().map(read_number).eq(expected_numbers), "{query}: {text}");
    }
    let alias = json!({"filter": {"range": {"number": {"gte": 100}}}});
    cluster.api.fetch_json(Method::PUT, "/a/_alias/recent", alias).await;
    let text =
        cluster.run_command(&["search", "number:(0 OR 150)", "--index", "recent", "-C", "2", "--json"]).await;
    assert_eq!(text.lines().count(), 2, "{text}");
    let listing = cluster.api.fetch_json(Method::GET, "/_search/point_in_time/_all", "").await;
    assert_eq!(listing["pits"], json!([]));
}

#[tokio::test]
async fn ingest_stores_each_line_once_across_crashes_and_an_outage() {
    let cluster = DevCluster::start(&["--indexers", "1", "--searchers", "1"]).await;
    let blob_service = Api::new(format!("http://{}", cluster.list_processes("blob")[0].address));
    let mut child = spawn_command(&cluster.api.url, &["ingest", "-", "--index", "numbers"]);
    let mut input = child.stdin.take().unwrap();
    input.write_all(format_numbers(0..1_000).as_bytes()).await.unwrap();
    wait_until(async || match cluster.api.read_numbers("numbers*").await.len() {
        1_000 => Ok(()),
        line_count => Err(format!("{line_count} lines")),
    })
    .await;

    // The indexer accepts the bulk, and the searcher that would acknowledge it is killed.
    blob_service.send_request(Method::PUT, "/_admin/faults", json!({"stall_ms": 2_000})).await;
    input.write_all(format_numbers(1_000..2_000).as_bytes()).await.unwrap();
    cluster.wait_for_indexer_counter("dunlin_indexer_operations_total", 1_001).await;
    cluster.list_processes("searcher")[0].send_signal(Signal::KILL);
    tokio::time::sleep(Duration::from_secs(2)).await;
    blob_service.send_request(Method::PUT, "/_admin/faults", json!({"outage": true})).await;
    input.write_all(format_numbers(2_000..3_000).as_bytes()).await.unwrap();
    cluster.list_processes("indexer")[0].send_signal(Signal::KILL);
    tokio::time::sleep(Duration::from_secs(10)).await;
    blob_service.send_request(Method::PUT, "/_admin/faults", json!({"outage": false})).await;
    drop(input);

    let output = wait_for_output(child).await;
    assert!(output.is_success, "{}", output.stderr);
    assert_eq!(output.stdout, "Stored 3000 lines in numbers.\n");
    assert_eq!(cluster.api.read_numbers("numbers").await, (0..3_000).collect());
}

#[tokio::test]
async fn ingest_stores_open_records_after_a_signal() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    for (index, signal) in [("terminated", Signal::TERM), ("interrupted", Signal::INT)] {
        let mut child = spawn_command(&cluster.api.url, &["ingest", "-", "--index", index]);
        let mut input = child.stdin.take().unwrap();
        // The refusal of line 2 shows that line 1 was read.
        input.write_all(b"2026-01-02T03:04:05Z stderr F failed\n{\"@timestamp\":\"never\"}\n").await.unwrap();
        let mut errors = BufReader::new(child.stderr.take().unwrap()).lines();
        assert!(errors.next_line().await.unwrap().unwrap().starts_with("line 2: "));
        let process_id = Pid::from_raw(child.id().unwrap().try_into().unwrap()).unwrap();
        kill_process(process_id, signal).unwrap();
        let output = wait_for_output(child).await;
        assert!(!output.is_success);
        assert_eq!(
            output.stdout,
            format!("Stored 1 lines in {index}.\nRead the time of 1 lines in the format cri.\n")
        );
        assert!(errors.next_line().await.unwrap().unwrap().starts_with("note: "));
        let error = errors.next_line().await.unwrap().unwrap();
        assert!(error.ends_with("line 3 and later lines may not be stored"), "{error}");
        assert!(cluster.run_command(&["search", "--index", index]).await.contains("failed"));
    }
}

#[tokio::test]
async fn tail_prints_late_lines_and_repeats_none() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    let start_time = Timestamp::now();
    let arguments = ["tail", "keep:true", "--index", "live", "--json", "--since", "2h"];
    let mut child = spawn_command(&cluster.api.url, &arguments);
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    // More than a page with one timestamp, then late lines, a line from the future, lines an hour late,
    // and more lines with the first timestamp.
    for (numbers, offset_seconds) in
        [(0..5_200, 0), (5_200..5_210, -5), (5_210..5_211, 3_600), (5_211..5_220, -3_600), (5_220..5_230, 0)]
    {
        let time = (start_time + SignedDuration::from_secs(offset_seconds)).to_string();
        let format_line = |number, keep| json!({"@timestamp": time, "number": number, "keep": keep});
        let mut input = format!("{}\n", format_line(1 << 20, false));
        input.extend(numbers.clone().map(|number| format!("{}\n", format_line(number, true))));
        let output = run_with_input(
            &cluster.api.url,
            &["ingest", "-", "--index", "live", "--no-parse-time"],
            input.as_bytes(),
        );
        assert!(output.await.is_success);
        assert_printed_numbers(&mut lines, numbers).await;
    }
    assert!(tokio::time::timeout(Duration::from_secs(2), lines.next_line()).await.is_err());
}

#[tokio::test]
async fn tail_prints_lines_that_leave_a_count_unchanged() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    let mut child = spawn_command(&cluster.api.url, &["tail", "--json", "--since", "1h"]);
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let (time, client) =
        (Timestamp::now().to_string(), reqwest::Client::builder().no_proxy().build().unwrap());
    let format_action = |kind: &str, number: u64| {
        format!("{}\n", json!({kind: {"_index": format!("live-{}", number % 4), "_id": number}}))
    };
    // Each index has more lines than the first page of a scan. Each later bulk replaces one line of one index.
    for numbers in std::iter::once(0..2_400_u64).chain((2_400..2_408).map(|number| number..number + 1)) {
        let mut body =
            numbers.start.checked_sub(2_400).map(|id| format_action("delete", id)).unwrap_or_default();
        body.extend(numbers.clone().map(|number| {
            format!("{}{}\n", format_action("index", number), json!({"@timestamp": time, "number": number}))
        }));
        let response = client.post(format!("{}/_bulk", cluster.api.url)).body(body).send().await.unwrap();
        assert!(response.text().await.unwrap().contains(r#""errors":false"#));
        assert_printed_numbers(&mut lines, numbers).await;
    }
    assert!(tokio::time::timeout(Duration::from_secs(2), lines.next_line()).await.is_err());
}

#[tokio::test]
async fn tail_prints_new_lines_without_the_target_of_the_time_alias() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let properties = json!({"time": {"type": "date"}, "@timestamp": {"type": "alias", "path": "time"}});
    for index in ["live-0", "live-1"] {
        let body = json!({"settings": {"number_of_shards": 2}, "mappings": {"properties": properties}});
        let request = client.put(format!("{}/{index}", cluster.api.url)).body(body.to_string());
        assert!(request.send().await.unwrap().status().is_success());
    }
    // `live-2` has no alias, so its lines get their arrival time.
    let write_lines = async |numbers: std::ops::Range<u64>, index_count: u64, time: Option<String>| {
        let format_line = |number| {
            let action =
                json!({"index": {"_index": format!("live-{}", number % index_count), "_id": number}});
            format!("{action}\n{}\n", json!({"time": time, "number": number}))
        };
        let request = client
            .post(format!("{}/_bulk", cluster.api.url))
            .body(String::from_iter(numbers.map(format_line)));
        assert!(request.send().await.unwrap().text().await.unwrap().contains(r#""errors":false"#));
    };
    write_lines(0..3, 1, None).await;
    write_lines(3..4, 1, Some(Timestamp::now().to_string())).await;
    let mut child = spawn_command(&cluster.api.url, &["tail", "--json", "--since", "1h"]);
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert_printed_numbers(&mut lines, 3..4).await;
    for (numbers, index_count) in [(4..34, 3), (34..11_000, 1), (11_000..11_001, 2)] {
        write_lines(numbers.clone(), index_count, None).await;
        assert_printed_numbers(&mut lines, numbers).await;
    }
}

/// Asserts that the next lines hold `numbers`, in any order.
async fn assert_printed_numbers(lines: &mut Lines<BufReader<ChildStdout>>, numbers: std::ops::Range<u64>) {
    let mut printed_numbers = BTreeSet::new();
    for _ in numbers.clone() {
        let line = tokio::time::timeout(Duration::from_secs(90), lines.next_line()).await.unwrap();
        let document: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
        printed_numbers.insert(document["number"].as_u64().unwrap());
    }
    assert_eq!(printed_numbers, numbers.collect());
}

#[tokio::test]
async fn commands_and_the_demo_present_credentials() {
    const SECRET: &str = "a-secret-for-this-test-only";
    let arguments = [&SMALL_CLUSTER[..], &["--demo"]].concat();
    let variables = [("DUNLIN_CLUSTER_SECRET", SECRET)];
    let cluster =
        DevCluster::start_with_variables(tempfile::tempdir().unwrap(), &arguments, &variables).await;
    let url = &cluster.api.url;
    for arguments in [&["status"][..], &["search"], &["tail"], &["ingest", "-"]] {
        let output = run_with_input(url, arguments, b"").await;
        assert!(!output.is_success && output.stderr.contains("--api-key"), "{}", output.stderr);
    }
    assert!(cluster.run_command(&["status", "--cluster-secret", SECRET]).await.contains("indexer"));
    assert_eq!(cluster.run_command(&["search", "--cluster-secret", SECRET]).await.lines().count(), 100);

    let role = json!({"indices": [{"names": ["team-*"], "privileges": ["read", "write"]}]});
    let administrator = Api::new(url.replace("://", &format!("://admin:{SECRET}@")));
    let request = json!({"name": "team", "role_descriptors": {"team": role}});
    let response = administrator.fetch_json(Method::POST, "/_security/api_key", request).await;
    let key = response["encoded"].as_str().unwrap();
    for (index, is_allowed) in [("team-app", true), ("logs-auth", false)] {
        let output =
            run_with_input(url, &["ingest", "-", "--index", index, "--api-key", key], b"hello").await;
        assert_eq!(output.is_success, is_allowed, "{}", output.stderr);
    }
    let text = cluster.run_command(&["search", "--api-key", key, "--cluster-secret", SECRET]).await;
    assert!(text.ends_with(" team-app hello\n") && text.lines().count() == 1, "{text}");
}

#[tokio::test]
async fn verify_names_a_corrupt_or_missing_object() {
    let cluster = DevCluster::start(&SMALL_CLUSTER).await;
    assert!(cluster.api.write_numbers("numbers", 0..1_000).await);
    let directory = cluster.stop_cluster().await;
    let blob_service = BlobServer::bind(BlobServerConfig {
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        data_directory: directory.path().join("blob"),
        profile: Profile::None,
        read_limit: None,
        write_limit: None,
        cluster_secret: None,
    });
    let blob_service = blob_service.await.unwrap();
    let url = format!("http://{}/dunlin", blob_service.get_address());
    tokio::spawn(blob_service.run(std::future::pending()));
    let output = run_with_input(&url, &["verify", "--store", &url], b"").await;
    assert!(output.is_success && output.stdout.contains(" 1000 committed documents"), "{}", output.stdout);

    let store =
        Store::new(Environment::create_production(), Arc::new(S3Backend::from_url(&url, None).unwrap()));
    let mut largest_object = (String::new(), Vec::new());
    for key in dunlin_indexer::verify_store(&store).await.unwrap().referenced_keys {
        let bytes = store.get_object(&key).await.unwrap().unwrap().bytes;
        if bytes.len() > largest_object.1.len() {
            largest_object = (key, bytes.to_vec());
        }
    }
    let (key, mut bytes) = largest_object;
    let middle_index = bytes.len() / 2;
    bytes[middle_index] ^= 1;
    store.put_object(&key, vec![bytes.into()]).await.unwrap();
    for _state in ["corrupt", "missing"] {
        let output = run_with_input(&url, &["verify", "--store", &url], b"").await;
        assert!(!output.is_success && output.stderr.contains(&key), "{}", output.stderr);
        store.delete_objects(std::slice::from_ref(&key)).await.unwrap();
    }
}
