use super::*;

const TRACE_SCENARIO: &str = "[cluster]\nreplicas = 8\ncache_size = \"1GiB\"\n\n\
    [workload]\ntrace = \"trace.csv\"\n\n\
    [[fault]]\nat = \"10s\"\naction = \"lag\"\nbytes = \"2GiB\"\n";

fn parse_scenario(text: &str, overrides: &[&str]) -> Result<Scenario> {
    let overrides = Vec::from_iter(overrides.iter().map(|&text| text.into()));
    let scenario = Scenario::parse(text, "cases/first.toml".as_ref(), &overrides)?;
    scenario.validate_for_config(&scenario.preview_config()?, None)?;
    Ok(scenario)
}

#[test]
fn built_in_scenarios_are_valid() {
    let defaults = [1, 2, 32, 256].map(built_in::generate_default);
    for text in
        built_in::SCENARIOS.iter().map(|(_, text)| *text).chain(defaults.iter().map(String::as_str))
    {
        parse_scenario(text, &[]).unwrap();
    }
    let (_, chaos) = built_in::SCENARIOS.iter().find(|(name, _)| *name == "chaos").unwrap();
    parse_scenario(chaos, &["interface=client"]).unwrap();
}

#[test]
fn refuses_stored_pages_that_it_cannot_write_or_limit() {
    let text = built_in::find_scenario("payments-stored").unwrap();
    for (assignment, expected) in [
        ("page_count=390000000", "writes over 16777216 pages"),
        ("fault=[{at='1s',action='restart',nodes=['page-0']}]", "page_node_memory cannot limit"),
    ] {
        let message = format!("{:#}", parse_scenario(text, &[assignment]).unwrap_err());
        assert!(message.contains(expected), "{assignment}: {message}");
    }
}

#[test]
fn refuses_reader_processes_that_it_cannot_run() {
    let text = built_in::find_scenario("payments-shared-memory").unwrap();
    for (text, assignment, expected) in [
        (text, "reader_processes=0", "reader_processes = 0 is not in 1 to connections = 512"),
        (text, "reader_processes=513", "reader_processes = 513 is not in 1"),
        (text, "interface=client", "reader_processes applies only to"),
        (TRACE_SCENARIO, "interface=shared-memory", "needs a generator"),
    ] {
        let message = format!("{:#}", parse_scenario(text, &[assignment]).unwrap_err());
        assert!(message.contains(expected), "{assignment}: {message}");
    }
}

#[test]
fn trace_path_is_relative_to_the_scenario_file() {
    let scenario = parse_scenario(TRACE_SCENARIO, &[]).unwrap();
    assert_eq!(scenario.workload.trace, Some("cases/trace.csv".into()));
    assert_eq!(scenario.name.as_deref(), Some("first"));
}

#[test]
fn overrides_change_bare_dotted_and_indexed_keys() {
    let overrides = [
        "replicas=2",
        "workload.warmup = 3s",
        "fault.0.bytes=48 GB",
        "fetch_delay=['1ms','2ms']",
        "position=LATEST",
    ];
    let scenario = parse_scenario(TRACE_SCENARIO, &overrides).unwrap();
    assert_eq!(scenario.cluster.replicas, Some(2));
    assert_eq!(scenario.cluster.cache_size, Some(ByteSize::gib(1)));
    assert_eq!(scenario.cluster.fetch_delay.1, Duration::from_millis(2));
    assert_eq!(scenario.workload.warmup, Duration::from_secs(3));
    assert_eq!(scenario.workload.position, ReadPosition::Latest);
    assert_eq!(scenario.faults[0].bytes, Some(ByteSize::gb(48)));
}

#[test]
fn errors_name_the_key_or_value() {
    let cases = [
        ("replica=2", "unknown field `replica`"),
        ("replicas=-1", "--set replicas=-1"),
        ("replicas", "expected KEY=VALUE"),
        ("fault.1.at=1s", "\"1\" is not an index below 1"),
        ("fault.0.action=crash", "`crash`"),
        ("fault.0.nodes=['page-9']", "page-9"),
        ("generator=payments", "both trace and generator"),
        ("queries_per_second=5", "queries_per_second applies to a generator"),
        ("connections=0", "connections is 0"),
        ("candidates=9", "candidates=9 exceeds replicas=8"),
    ];
    for (assignment, expected) in cases {
        let message = format!("{:#}", parse_scenario(TRACE_SCENARIO, &[assignment]).unwrap_err());
        assert!(message.contains(expected), "{assignment}: {message}");
    }
    let error =
        parse_scenario(&TRACE_SCENARIO.replace("cache_size", "cachesize"), &[]).unwrap_err();
    assert!(error.to_string().contains("first.toml:3: unknown field `cachesize`"), "{error}");
}
