//! `CLUSTER.WAIT`.

use std::time::Duration;

use porthold_compute::ComputeConfig;

use crate::fixture::{ServerOptions, Value};

#[tokio::test]
async fn a_wait_ends_with_a_new_epoch_and_not_with_the_next_periodic_status() {
    let configure = |config: &mut ComputeConfig| config.status_interval = Duration::from_secs(3600);
    let options =
        ServerOptions { is_replica: true, configure: Some(configure), ..Default::default() };
    let replica = options.start().await;
    let mut client = replica.connect().await;
    let epoch = client.call("CLUSTER.WAIT 1000 1").await.into_integer();
    client.send(&format!("TAG 1 CLUSTER.WAIT {epoch} 3600000\nTAG 2 PING")).await;
    let expected = [Value::Integer(2), Value::Simple("PONG".into())];
    assert_eq!(client.receive().await, Value::Array(expected.into()));

    let primary = ServerOptions { log: replica.log.clone(), ..Default::default() }.start().await;
    primary.connect().await.call("TXN.COMMIT a TIMEOUT 60000 WRITE 1 0 a").await.into_integer();
    let expected = [Value::Integer(1), Value::Integer(epoch + 1)];
    assert_eq!(client.receive().await, Value::Array(expected.into()));
    let reply = client.call(&format!("CLUSTER.WAIT {epoch} 3600000")).await;
    assert_eq!(reply, Value::Integer(epoch + 1));
    client.call("CLUSTER.WAIT 1").await.expect_error("ERR");
}
