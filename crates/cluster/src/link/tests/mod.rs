use abreast_log::{Mark, Point, Position, RecordBuilder, Write};
use tokio::net::TcpListener;

use super::*;

mod hostile;

fn identity(cluster: u64, name: &str, secret: &str) -> Identity {
    Identity { cluster, name: name.parse().unwrap(), secret: Secret::new(secret), tls: None }
}

/// `caller` calls the member `to`, and reaches `b` of cluster 1.
async fn connect(caller: Identity, to: &str) -> (io::Result<Link>, io::Result<Link>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let answer = async {
        let (stream, _) = listener.accept().await?;
        Ok(identity(1, "b", "secret").answer(stream).await?.2)
    };
    tokio::join!(caller.call(to.parse().unwrap(), &address, Purpose::Log), answer)
}

async fn pair() -> (Sender, Receiver) {
    let (caller, called) = connect(identity(1, "a", "secret"), "b").await;
    (caller.unwrap().sender, called.unwrap().receiver)
}

async fn next_data(receiver: &mut Receiver) -> io::Result<Bytes> {
    receiver.receive_frame().await?.data()
}

#[tokio::test]
async fn the_wrong_secret_cluster_or_name_is_refused_at_both_ends() {
    for (cluster, secret, to) in [(1, "guess", "b"), (2, "secret", "b"), (1, "secret", "c")] {
        let (caller, called) = connect(identity(cluster, "a", secret), to).await;
        assert_eq!(caller.err().unwrap().kind(), io::ErrorKind::PermissionDenied);
        assert_eq!(called.err().unwrap().kind(), io::ErrorKind::PermissionDenied);
    }
}

#[tokio::test]
async fn data_arrives_whether_or_not_it_compresses() {
    let (mut sender, mut receiver) = pair().await;
    sender.compress = true;
    let noise: Vec<u8> = (0..5000).map(|_| rand::random()).collect();
    for data in [&[][..], &[7; 5000], &noise] {
        sender.send_data(data).await.unwrap();
        assert_eq!(next_data(&mut receiver).await.unwrap(), data);
    }
}

#[tokio::test]
async fn a_batch_that_was_packed_before_is_not_taken_for_another_at_its_position() {
    let (mut sender, mut receiver) = pair().await;
    sender.compress = true;
    let packer = Packer::default();
    for byte in 0..100 {
        let mut record = RecordBuilder::default();
        record.push(Write::Object { key: b"k", field: b"", value: Some(&[byte; 1000]) });
        let end = Mark { position: Position(1), ..Mark::default() };
        let batch = Batch::new([record.record()], end, Point::Plain);
        sender.send_batches(&[batch.clone(), batch.clone()], &packer).await.unwrap();
        assert_eq!(next_data(&mut receiver).await.unwrap(), batch.bytes());
        assert_eq!(next_data(&mut receiver).await.unwrap(), batch.bytes());
    }
}

#[test]
fn data_cannot_unpack_to_more_than_its_frame_said() {
    let packed = packing::pack(&[7; 5000]).unwrap();
    assert!(packing::unpack(&packed, 4999).is_err());
}

#[tokio::test]
async fn an_oversized_or_damaged_frame_is_an_error() {
    for frame in [&[255; 12][..], &[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 7]] {
        let (mut sender, mut receiver) = pair().await;
        sender.stream.write_all(frame).await.unwrap();
        assert!(next_data(&mut receiver).await.is_err());
    }
}
