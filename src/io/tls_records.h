// The record layer of TLS 1.3 with AES-GCM, from the end of the handshake (RFC 8446, 4.6, 5 and 6).
// It does no I/O, and an idle connection holds nothing but its keys. journal/tls-records.md says why it
// exists.
//
// - Nothing of a record is handed on or acted on before its tag has been checked.
// - Each sealed record takes the next nonce, and none is ever sealed again.
// - A peer cannot make us write: a KeyUpdate that it asks for waits for our next data.
// - The work is in proportion to the bytes given, so the caller bounds a turn by what it reads. Handshake
//   messages are short and dear, so they have a limit of their own.
#pragma once

#include <sys/uio.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "io/tls_keys.h"

namespace touchline::io {

constexpr std::size_t record_header_bytes = 5;
constexpr std::size_t max_record_content_bytes = std::size_t{1} << 14;
/// The header, the content type and the tag.
constexpr std::size_t record_overhead_bytes = record_header_bytes + 1 + aes_gcm::tag_bytes;

/// A KeyUpdate of 27 bytes costs as much as 100 KB of data. A peer that sends more at once is refused.
constexpr int max_handshake_messages_per_read = 32;

enum class content_type : std::uint8_t { alert = 21, handshake = 22, application_data = 23 };

/// Those that this code sends or tells apart. A peer may send any number.
enum class tls_alert : std::uint8_t {
  close_notify = 0,
  unexpected_message = 10,
  bad_record_mac = 20,
  record_overflow = 22,
  illegal_parameter = 47,
  decode_error = 50,
  user_canceled = 90,
};

class record_writer {
 public:
  /// RFC 8446, 5.5 allows 2^24.5.
  static constexpr std::uint32_t default_records_per_key = 1U << 24;

  /// The most that seal() writes for so much data. Any record may have a KeyUpdate in front of it.
  static constexpr std::size_t max_sealed_bytes(std::size_t data_bytes) {
    return data_bytes + (data_bytes / max_record_content_bytes + 1) * (2 * record_overhead_bytes + 5);
  }

  explicit record_writer(std::string_view secret, std::uint32_t records_per_key = default_records_per_key)
      : records_per_key_(records_per_key), keys_(secret) {}

  /// Seals the first `data_bytes` of the pieces, which must have as many, into as few records as hold them.
  /// Returns what it wrote at `into`.
  std::string_view seal(std::span<const iovec> pieces, std::size_t data_bytes, char* into);
  /// The records of a whole handshake message, or of an alert.
  std::string seal_handshake(std::string_view message);
  std::string seal_alert(tls_alert alert);
  /// Changes the key before the next data.
  void update_key_soon() { update_due_ = true; }
  [[nodiscard]] bool has_updated_key() const { return keys_.updated(); }

 private:
  std::string seal_message(content_type type, std::string_view message);

  bool update_due_ = false;
  std::uint32_t records_per_key_;
  traffic_keys keys_;
};

class record_reader {
 public:
  /// Why the input is over.
  struct ending {
    tls_alert alert;
    bool from_peer;  // if not, the peer broke the protocol, and is owed this alert
  };

  /// Only a client is sent session tickets.
  record_reader(std::string_view secret, bool is_client) : is_client_(is_client), keys_(secret) {}

  /// Takes all of `input`, which may be cut anywhere, and returns how much data it put in `into`. What does
  /// not fit comes first in later calls. Input after the end is ignored.
  std::size_t read(std::string_view input, std::span<char> into);

  [[nodiscard]] bool has_data() const { return !surplus_.empty(); }
  [[nodiscard]] bool has_updated_key() const { return keys_.updated(); }
  /// Data that came before the end may still be waiting.
  [[nodiscard]] std::optional<ending> end() const { return end_; }
  /// Whether the peer has asked, since the last call, that we change our own key.
  bool take_update_request() { return std::exchange(update_requested_, false); }
  /// The newest NewSessionTicket message since the last call, or empty.
  std::string take_ticket() { return std::exchange(ticket_, {}); }

 private:
  std::string_view next_record(std::string_view& input);
  std::size_t whole_size(std::string_view start);
  std::size_t open(std::string_view record, std::optional<aes_gcm>& cipher, char* into);
  void take_alert(std::string_view content);
  void take_handshake(std::string_view content);
  void take_key_update(std::string_view body, bool ends_record);
  void refuse(tls_alert alert) { end_ = {.alert = alert, .from_peer = false}; }

  bool is_client_;
  bool update_requested_ = false;
  std::uint8_t messages_in_read_ = 0;
  std::optional<ending> end_;
  traffic_keys keys_;
  std::string partial_record_;
  std::string surplus_;
  std::string partial_message_;  // of the handshake protocol
  std::string ticket_;
};

}  // namespace touchline::io
