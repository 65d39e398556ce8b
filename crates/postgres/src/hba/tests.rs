use super::*;

const ABLE: Abilities = Abilities { has_tls: true, verifies_clients: true };

fn line_for(text: &str, address: &str, user: &str) -> Option<usize> {
    let attempt =
        Attempt { address: address.parse().unwrap(), uses_tls: true, database: "fares", user };
    Rules::parse(text, ABLE).unwrap().first_match(&attempt, |_| false).map(|it| it.line)
}

fn problem(text: &str, abilities: Abilities) -> String {
    Rules::parse(text, abilities).err().expect(text).to_string()
}

#[test]
fn an_address_matches_only_ranges_of_its_own_family() {
    let rules = "host all all 10.1.2.3/16 trust
        host all all 10.0.0.7 255.0.0.255 trust
        host all all 2001:db8::/33 trust
        host all all fe80:: ffff:: trust
        host all all ::/0 trust
        host all all 0.0.0.0/0 trust";
    for (address, line) in [
        ("10.1.255.255", 1),
        ("::ffff:10.1.0.0", 1),
        ("10.2.0.7", 2),
        ("10.2.0.8", 6),
        ("2001:db8:7fff::1", 3),
        ("2001:db8:8000::1", 5),
        ("fe80:1::1", 4),
        ("::10.1.0.0", 5),
    ] {
        assert_eq!(line_for(rules, address, "gate"), Some(line), "{address}");
    }
}

#[test]
fn a_file_reads_the_same_however_it_was_saved() {
    let text = "\u{FEFF}# gates\r\n\r\nhost\tall a,\\\r\n b all reject\r\nhost all gate all trust";
    assert_eq!(line_for(text, "::1", "b"), Some(3));
    assert_eq!(line_for(text, "::1", "gate"), Some(5));
    assert_eq!(line_for(text, "::1", "other"), None);
}

#[test]
fn what_is_not_supported_is_refused_by_its_name_and_line() {
    for (line, words) in [
        ("local all all trust", "\"local\" is not supported"),
        ("hostnogssenc all all all trust", "\"hostnogssenc\" is not supported"),
        ("include more.conf", "\"include\" is not supported"),
        ("host @names all all reject", "\"@names\" is not supported"),
        ("host all a,@names all reject", "\"@names\" is not supported"),
        ("host all \"/^a\" all reject", "\"/^a\" is not supported"),
        ("host all all samenet reject", "\"samenet\" is not supported"),
        ("host all all .example.com reject", "host names are not supported"),
        ("host all all ::ffff:10.0.0.0/104 reject", "IPv4-mapped"),
        ("host all all all md5", "\"md5\" is not supported"),
        ("hostssl all all all cert map=staff", "\"map\" is not supported"),
        ("hostssl all all all cert clientname=DN", "\"clientname\" is not supported"),
        ("host all \"a all reject", "unterminated"),
        ("host all a,\u{a0}b all reject", "\\u{a0}"),
    ] {
        let said = problem(&format!("host all all all trust\n\n{line}\n"), ABLE);
        assert!(said.starts_with("line 3: ") && said.contains(words), "{said}");
    }
}

#[test]
fn a_rule_that_the_node_cannot_check_is_refused() {
    let plain = Abilities { has_tls: false, verifies_clients: false };
    assert!(problem("hostssl all all all trust", plain).contains("--certs"));
    let encrypted = Abilities { has_tls: true, ..plain };
    assert!(problem("hostssl all all all cert", encrypted).contains("--ssl-ca-file"));
}
