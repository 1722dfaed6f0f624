use std::fs;

use porthold_config::{ClusterSpec, Role};
use porthold_core::DatabaseId;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd};
use tempfile::TempDir;

use super::*;

const OLD_TOKEN: &str = "old-read-write-token";
const NEW_TOKEN: &str = "new-read-write-token";

/// A node's directory, whose certificate is for `db1` and expires with 2099.
struct Directory(TempDir);

impl Directory {
    fn create() -> Self {
        let directory = Self(tempfile::tempdir().unwrap());
        directory.write_file(Credentials::READ_WRITE_TOKEN_FILE, OLD_TOKEN);
        directory.write_file(Credentials::READ_ONLY_TOKEN_FILE, "old-read-only-token");
        directory.write_certificates(2100);
        directory
    }

    fn write_file(&self, name: &str, text: &str) {
        fs::write(self.0.path().join(name), text).unwrap();
    }

    fn write_certificates(&self, expiry_year: i32) {
        let generate_key = || KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority = CertifiedIssuer::self_signed(parameters, generate_key()).unwrap();
        let (mut parameters, key) =
            (CertificateParams::new(["db1".into()]).unwrap(), generate_key());
        parameters.not_after = date_time_ymd(expiry_year, 1, 1);
        self.write_file(Credentials::AUTHORITY_FILE, &authority.pem());
        self.write_file(
            Credentials::CERTIFICATE_FILE,
            &parameters.signed_by(&key, &authority).unwrap().pem(),
        );
        self.write_file(Credentials::KEY_FILE, &key.serialize_pem());
    }

    fn load_node(&self, host: &str) -> Result<Credentials> {
        let mut cluster = ClusterSpec::default().build_placeholder_config(DatabaseId(1)).unwrap();
        (cluster.credentials, cluster.tls) = (Some(".".into()), Some(true));
        let node = NodeConfig::new(
            "log-0".to_owned(),
            Role::Log,
            [1, 2].map(|port| format!("{host}:{port}")),
        );
        Credentials::load_for_node(&cluster, &self.0.path().join("cluster.toml"), &[node])
    }

    #[track_caller]
    fn assert_refused(&self, host: &str, expected: &str) {
        let error = self.load_node(host).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

fn gather_metrics(credentials: &Credentials) -> Registry {
    let mut registry = Registry::new();
    credentials.collect_metrics(&mut registry);
    registry
}

#[test]
fn a_missing_authority_does_not_turn_tls_off() {
    let (directory, token) = (tempfile::tempdir().unwrap(), "0123456789abcdef");
    std::fs::write(directory.path().join(Credentials::READ_WRITE_TOKEN_FILE), token).unwrap();
    let error = Credentials::load_from_directory(directory.path()).unwrap_err();
    assert!(error.to_string().contains("has no ca.crt"), "{error}");
    let credentials = Credentials::load_without_tls(directory.path()).unwrap();
    assert_eq!((credentials.get_token(), credentials.uses_tls()), (Some(token.into()), false));
}

#[test]
fn refuses_a_certificate_that_clients_would_refuse() {
    let directory = Directory::create();
    let metrics = gather_metrics(&directory.load_node("db1").unwrap());
    assert_eq!(metrics["certificate_expiry_timestamp_seconds{file=\"node.crt\"}"], 4_102_444_800.0);
    directory.assert_refused("db2", "not valid for name");
    directory.write_certificates(2001);
    directory.assert_refused("db1", "expired");
    let other_authority = fs::read_to_string(directory.0.path().join("ca.crt")).unwrap();
    directory.write_certificates(2100);
    directory.write_file(Credentials::AUTHORITY_FILE, &other_authority);
    directory.assert_refused("db1", "BadSignature");
}

#[test]
fn refuses_an_authority_with_a_p521_key() {
    let directory = Directory::create();
    // `rcgen` cannot create such a key either.
    for arguments in [
        "-pkeyopt ec_paramgen_curve:P-521 -keyout ca.key -out ca.crt -subj /CN=authority -sha512",
        "-pkeyopt ec_paramgen_curve:P-256 -keyout node.key -out node.crt -subj /CN=node -sha512 -CA ca.crt \
         -CAkey ca.key -addext subjectAltName=DNS:db1 -addext basicConstraints=CA:FALSE",
    ] {
        let mut command = std::process::Command::new("openssl");
        command.args("req -x509 -newkey ec -nodes".split(' ')).args(arguments.split(' '));
        let output = command.current_dir(&directory.0).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    directory.assert_refused("db1", "UnsupportedSignatureAlgorithm");
}

#[test]
fn accepts_further_tokens_and_keeps_its_secrets_while_the_files_are_invalid() {
    let directory = Directory::create();
    let node = directory.load_node("db1").unwrap();
    let list_access =
        || [OLD_TOKEN, NEW_TOKEN].map(|token| node.authenticate(Some(token.as_bytes())));
    let write_and_reload = |name, text: &str| {
        directory.write_file(name, text);
        node.reload_files()
    };
    write_and_reload(Credentials::ACCEPTED_TOKENS_FILE, &format!("read-write {NEW_TOKEN}\n"))
        .unwrap();
    assert_eq!(list_access(), [Some(Access::ReadWrite); 2]);
    assert_eq!(node.get_token().unwrap(), OLD_TOKEN);
    let truncated = format!("read-write {}", &NEW_TOKEN[..NEW_TOKEN.len() - 1]);
    for text in [NEW_TOKEN, "read-write short", &format!("read-only {OLD_TOKEN}"), "", &truncated] {
        write_and_reload(Credentials::ACCEPTED_TOKENS_FILE, text).unwrap_err();
        assert_eq!(list_access(), [Some(Access::ReadWrite); 2]);
        assert_eq!(gather_metrics(&node)["credentials_are_invalid"], 1.0);
    }
    directory.write_file(Credentials::ACCEPTED_TOKENS_FILE, "\n");
    write_and_reload(Credentials::READ_WRITE_TOKEN_FILE, NEW_TOKEN).unwrap();
    assert_eq!(list_access(), [None, Some(Access::ReadWrite)]);
    assert_eq!(gather_metrics(&node)["credentials_are_invalid"], 0.0);
}

#[test]
fn keeps_the_accepted_tokens_while_a_copy_has_truncated_their_file() {
    let (directory, text) = (Directory::create(), format!("read-write {NEW_TOKEN}\n"));
    directory.write_file(Credentials::ACCEPTED_TOKENS_FILE, &text);
    let node = directory.load_node("db1").unwrap();
    let [path, copy_path] =
        [Credentials::ACCEPTED_TOKENS_FILE, "copy"].map(|name| directory.0.path().join(name));
    // The first read finds an empty FIFO, and the next one the complete file.
    fs::rename(&path, &copy_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let _writer = fs::File::create(&path).unwrap();
            fs::rename(&copy_path, &path).unwrap();
        });
        node.reload_files().unwrap();
    });
    assert_eq!(node.authenticate(Some(NEW_TOKEN.as_bytes())), Some(Access::ReadWrite));
}

#[test]
fn the_digest_depends_on_the_secrets_and_not_on_line_endings() {
    let directory = Directory::create();
    let compute_digest = || directory.load_node("db1").unwrap().compute_digest();
    let expected = compute_digest();
    let authority = fs::read_to_string(directory.0.path().join("ca.crt")).unwrap();
    directory.write_file(Credentials::AUTHORITY_FILE, &authority.replace('\n', "\r\n"));
    directory.write_file(Credentials::READ_WRITE_TOKEN_FILE, &format!("\u{feff}{OLD_TOKEN}\r\n"));
    assert_eq!(compute_digest(), expected);
    directory.write_file(Credentials::READ_WRITE_TOKEN_FILE, NEW_TOKEN);
    assert_ne!(compute_digest(), expected);
}

#[test]
fn an_idle_client_presents_the_token_that_its_file_has_now() {
    let directory = Directory::create();
    let client = Credentials::load_from_directory(directory.0.path()).unwrap();
    directory.write_file(Credentials::READ_WRITE_TOKEN_FILE, NEW_TOKEN);
    std::thread::sleep(RELOAD_INTERVAL);
    assert_eq!(client.get_token().unwrap(), NEW_TOKEN);
}
