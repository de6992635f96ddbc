//! A cancelled upload sends little more than its socket buffers hold.

use bytes::Bytes;
use dunlin_store::{PutCondition, S3Backend, StoreBackend};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

const BODY_BYTES: usize = 128 << 20;

#[tokio::test]
async fn cancelled_upload_does_not_send_its_whole_body() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/bucket", listener.local_addr().unwrap());
    let backend = S3Backend::from_url(&url, None).unwrap();
    let upload = backend.put_object("data-0/key", vec![Bytes::from(vec![0; BODY_BYTES])], PutCondition::None);
    let receive_start = async {
        let (mut connection, _) = listener.accept().await.unwrap();
        connection.read_exact(&mut vec![0; 64 << 10]).await.unwrap();
        connection
    };
    let mut connection = tokio::select! {
        biased;
        result = upload => panic!("the upload ended before its cancellation: {result:?}"),
        connection = receive_start => connection,
    };
    let byte_count = tokio::io::copy(&mut connection, &mut tokio::io::sink()).await.unwrap();
    assert!(byte_count < BODY_BYTES as u64 / 2, "byte_count={byte_count}");
}
