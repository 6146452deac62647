// Our record layer against OpenSSL's own, under the same keys. OpenSSL must read what we seal, however it is
// gathered and whenever keys change. From any records, valid or not and cut anywhere, both must get the same
// data and the same verdict.
#include <vector>

#include "../support/tls_peer.h"
#include "harness.h"
#include "io/tls_records.h"
#include "io/write_queue.h"

namespace {

namespace io = touchline::io;
using touchline::harness::openssl_peer;
using touchline::harness::reference_sealer;

/// The input, as a series of choices. Once it is used up, each is the lowest.
struct choices {
  std::string_view take(std::size_t most) {
    const std::string_view taken = rest.substr(0, most);
    rest.remove_prefix(taken.size());
    return taken;
  }
  std::size_t between(std::size_t lowest, std::size_t highest) {
    std::size_t value = 0;
    for (const char byte : take(highest - lowest > 255 ? 2 : 1)) {
      value = value << 8 | static_cast<unsigned char>(byte);
    }
    return lowest + value % (highest - lowest + 1);
  }
  bool yes() { return between(0, 1) == 1; }

  std::string_view rest;
};

std::string patterned(std::size_t size) {
  static const std::string pattern = touchline::util::random_bytes(70'000);
  return pattern.substr(0, size);
}

void check_sealing(choices& input, openssl_peer& peer) {
  io::record_writer writer(peer.client_secret, input.between(2, 9));
  for (int writes = 0; writes < 8 && !input.rest.empty(); ++writes) {
    const std::string whole = patterned(input.between(0, 65535));
    std::vector<iovec> pieces;
    std::string_view rest = whole;
    for (std::size_t cuts = input.between(0, 6); cuts > 0; --cuts) {
      pieces.push_back(io::to_iovec(rest.substr(0, input.between(0, rest.size()))));
      rest.remove_prefix(pieces.back().iov_len);
    }
    pieces.push_back(io::to_iovec(rest));
    if (input.yes()) {
      writer.update_key_soon();
    }
    std::vector<char> room(io::record_writer::max_sealed_bytes(whole.size()));
    const std::string_view records = writer.seal(pieces, whole.size(), room.data());
    require(records.size() <= room.size());
    const openssl_peer::reading theirs = peer.read(records);
    require(theirs.data == whole && theirs.error == SSL_ERROR_WANT_READ);
  }
}

struct script {
  std::string records;
  /// We refuse a bad header or an interrupted handshake message at once, and OpenSSL may wait for more.
  bool may_refuse_sooner = false;
};

/// At most four alerts and 24 records, since OpenSSL has limits of its own on warnings and on empty records.
script write_script(choices& input, const std::string& secret) {
  const std::string update_start{24, 0, 0, 1};
  reference_sealer sealer(secret);
  script made;
  std::string message;
  for (int records = 0, alerts = 0; records < 24 && alerts < 4 && !input.rest.empty(); ++records) {
    const char type = std::array<char, 8>{23, 23, 23, 22, 22, 21, 20, 24}[input.between(0, 7)];
    std::string content(input.take(input.between(0, 12)));
    if (type == 23 && input.yes()) {
      content += patterned(input.between(0, 16'400));
    }
    if (type == 21 && !content.empty()) {
      content[0] = 1;  // OpenSSL heeds an alert's level, which the RFC says to ignore
    }
    // OpenSSL does not count padding against a record's limit, as the RFC does.
    const std::size_t room =
        io::max_record_content_bytes - std::min(content.size(), io::max_record_content_bytes);
    std::string record = sealer.record(type, content, input.yes() ? input.between(0, room) : 0);
    if (input.between(0, 255) == 1) {
      const auto at = input.between(0, record.size() - 1);
      record[at] = static_cast<char>(record[at] ^ input.between(1, 255));
      made.may_refuse_sooner |= at < io::record_header_bytes;
      made.records += record + std::string(at < io::record_header_bytes ? 17'000 : 0, 'x');
      break;
    }
    made.records += record;
    alerts += type == 21 ? 1 : 0;
    message += type == 22 ? content : "";
    if (message.size() == 5 && message.starts_with(update_start)) {
      sealer.update_key();
      message.clear();
    }
    made.may_refuse_sooner |= !message.empty();
  }
  return made;
}

void check_opening(choices& input, openssl_peer& peer) {
  const auto piece_bytes = input.between(1, 20'000);
  std::vector<char> room(input.between(64, 40'000));
  const script given = write_script(input, peer.client_secret);
  io::record_reader reader(peer.client_secret, false);
  std::string data;
  for (std::string_view rest = given.records; !rest.empty() || reader.has_data();) {
    const std::string_view piece = rest.substr(0, piece_bytes);
    rest.remove_prefix(piece.size());
    data.append(room.data(), reader.read(piece, room));
  }
  const openssl_peer::reading theirs = peer.read(given.records);
  require(data == theirs.data);
  if (!reader.end()) {
    require(theirs.error == SSL_ERROR_WANT_READ);
  } else if (reader.end()->alert == io::tls_alert::close_notify) {
    require(theirs.error == SSL_ERROR_ZERO_RETURN);
  } else {
    require(theirs.error == SSL_ERROR_SSL || given.may_refuse_sooner);
  }
}

}  // namespace

void fuzz_one(std::string_view input) {
  if (!io::aes_gcm::available()) {
    return;
  }
  choices chosen{input};
  openssl_peer peer(chosen.yes());
  if (chosen.yes()) {
    check_sealing(chosen, peer);
  } else {
    check_opening(chosen, peer);
  }
}
