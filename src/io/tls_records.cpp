#include "io/tls_records.h"

#include <algorithm>
#include <array>

namespace touchline::io {
namespace {

constexpr std::size_t max_ciphertext_bytes = max_record_content_bytes + 256;

constexpr std::size_t message_header_bytes = 4;
constexpr char new_session_ticket = 4;
constexpr char key_update = 24;
constexpr char update_not_requested = 0;
constexpr char update_requested = 1;
constexpr std::array<char, 5> key_update_message{key_update, 0, 0, 1, update_not_requested};
/// With each of its fields at its longest (RFC 8446, 4.6.1).
constexpr std::size_t max_ticket_bytes = 4 + 4 + (1 + 255) + (2 + 65535) + (2 + 65534);

constexpr char warning_level = 1;
constexpr char fatal_level = 2;

std::size_t big_endian(std::string_view bytes) {
  std::size_t value = 0;
  for (const char byte : bytes) {
    value = value << 8 | static_cast<unsigned char>(byte);
  }
  return value;
}

/// Unlike clear(), it gives the memory back.
void release(std::string& bytes) {
  if (!bytes.empty()) {
    std::string().swap(bytes);
  }
}

/// Hands out the bytes of several pieces in order.
class gathered_bytes {
 public:
  explicit gathered_bytes(std::span<const iovec> pieces) : later_(pieces) {}
  explicit gathered_bytes(std::string_view only) : current_(only) {}

  /// At least one byte, which there must be, and at most `most`.
  std::string_view take(std::size_t most) {
    for (; current_.empty(); later_ = later_.subspan(1)) {
      current_ = {static_cast<const char*>(later_.front().iov_base), later_.front().iov_len};
    }
    const std::string_view taken = current_.substr(0, most);
    current_.remove_prefix(taken.size());
    return taken;
  }

 private:
  std::string_view current_;
  std::span<const iovec> later_;
};

/// Writes one record of the next `size` bytes, without padding, and returns its end.
char* seal_record(aes_gcm& cipher, traffic_keys& keys, content_type type, gathered_bytes& content,
                  std::size_t size, char* into) {
  const std::size_t length = size + 1 + aes_gcm::tag_bytes;
  const std::array<char, record_header_bytes> header{static_cast<char>(content_type::application_data), 3, 3,
                                                     static_cast<char>(length >> 8),
                                                     static_cast<char>(length)};
  cipher.begin_sealing(keys.next_nonce(), {header.data(), header.size()});
  into = std::ranges::copy(header, into).out;
  while (size > 0) {
    const std::string_view piece = content.take(size);
    into = cipher.seal(piece, into);
    size -= piece.size();
  }
  const char inner_type = static_cast<char>(type);
  return cipher.finish_sealing(cipher.seal({&inner_type, 1}, into));
}

}  // namespace

std::string_view record_writer::seal(std::span<const iovec> pieces, std::size_t data_bytes, char* into) {
  gathered_bytes data(pieces);
  std::optional<aes_gcm> cipher;
  char* end = into;
  while (data_bytes > 0) {
    if (std::exchange(update_due_, false) || keys_.records() + 1 >= records_per_key_) {
      end =
          std::ranges::copy(seal_handshake({key_update_message.data(), key_update_message.size()}), end).out;
      keys_.update();
      cipher.reset();
    }
    if (!cipher) {
      cipher.emplace(keys_.key());
    }
    const std::size_t size = std::min(data_bytes, max_record_content_bytes);
    end = seal_record(*cipher, keys_, content_type::application_data, data, size, end);
    data_bytes -= size;
  }
  return {into, end};
}

std::string record_writer::seal_handshake(std::string_view message) {
  return seal_message(content_type::handshake, message);
}

std::string record_writer::seal_alert(tls_alert alert) {
  const std::array message{alert == tls_alert::close_notify ? warning_level : fatal_level,
                           static_cast<char>(alert)};
  return seal_message(content_type::alert, {message.data(), message.size()});
}

std::string record_writer::seal_message(content_type type, std::string_view message) {
  std::string records(max_sealed_bytes(message.size()), '\0');
  gathered_bytes content(message);
  aes_gcm cipher(keys_.key());
  char* end = records.data();
  for (std::size_t from = 0; from < message.size(); from += max_record_content_bytes) {
    end = seal_record(cipher, keys_, type, content, std::min(message.size() - from, max_record_content_bytes),
                      end);
  }
  records.resize(end - records.data());
  return records;
}

std::size_t record_reader::read(std::string_view input, std::span<char> into) {
  std::size_t total = surplus_.copy(into.data(), into.size());
  if (total == surplus_.size()) {
    release(surplus_);
  } else {
    surplus_.erase(0, total);
  }
  messages_in_read_ = 0;
  std::optional<aes_gcm> cipher;
  while (!end_ && !input.empty()) {
    const std::string_view record = next_record(input);
    if (record.empty()) {
      break;
    }
    const std::span<char> room = into.subspan(total);  // none, if there is a surplus
    if (record.size() <= room.size()) {
      total += open(record, cipher, room.data());
    } else {
      std::array<char, max_ciphertext_bytes> aside;
      const std::string_view data(aside.data(), open(record, cipher, aside.data()));
      const std::size_t fitted = data.copy(room.data(), room.size());
      surplus_.append(data.substr(fitted));
      total += fitted;
    }
    release(partial_record_);
  }
  return total;
}

/// The size of the record that starts with these bytes, or of a header until that is whole. It refuses a bad
/// header at once, without waiting for what that announces. The version is ignored, as the RFC demands.
std::size_t record_reader::whole_size(std::string_view start) {
  if (start.size() < record_header_bytes) {
    return record_header_bytes;
  }
  const std::size_t length = big_endian(start.substr(3, 2));
  if (start[0] != static_cast<char>(content_type::application_data)) {
    refuse(tls_alert::unexpected_message);
  } else if (length > max_ciphertext_bytes) {
    refuse(tls_alert::record_overflow);
  } else if (length < aes_gcm::tag_bytes) {
    refuse(tls_alert::bad_record_mac);
  }
  return record_header_bytes + length;
}

/// Empty if the input ends first, or the record is refused.
std::string_view record_reader::next_record(std::string_view& input) {
  if (partial_record_.empty()) {
    if (const std::size_t size = whole_size(input); !end_ && size <= input.size()) {
      return std::exchange(input, input.substr(size)).substr(0, size);
    }
  }
  for (;;) {
    const std::size_t missing = whole_size(partial_record_) - partial_record_.size();
    if (end_ || (missing > 0 && input.empty())) {
      return {};
    }
    if (missing == 0) {
      return partial_record_;
    }
    partial_record_.append(input.substr(0, missing));
    input.remove_prefix(std::min(missing, input.size()));
  }
}

/// Returns how many bytes of application data it left at `into`.
std::size_t record_reader::open(std::string_view record, std::optional<aes_gcm>& cipher, char* into) {
  if (!cipher) {
    cipher.emplace(keys_.key());
  }
  const std::string_view sealed = record.substr(record_header_bytes);
  if (!cipher->open(keys_.next_nonce(), record.substr(0, record_header_bytes), sealed, into)) {
    refuse(tls_alert::bad_record_mac);
    return 0;
  }
  const std::string_view inner(into, sealed.size() - aes_gcm::tag_bytes);
  if (inner.size() > max_record_content_bytes + 1) {
    refuse(tls_alert::record_overflow);
    return 0;
  }
  const std::size_t size = inner.find_last_not_of('\0');  // the type stands between content and padding
  if (size == std::string_view::npos) {
    refuse(tls_alert::unexpected_message);
    return 0;
  }
  const auto type = static_cast<content_type>(inner[size]);
  const bool between_messages = partial_message_.empty();
  if (type == content_type::application_data && between_messages) {
    return size;
  }
  if (type == content_type::alert && between_messages && size > 0) {
    take_alert(inner.substr(0, size));
  } else if (type == content_type::handshake && size > 0) {
    take_handshake(inner.substr(0, size));
    cipher.reset();  // the key may have changed
  } else {
    refuse(tls_alert::unexpected_message);
  }
  return 0;
}

/// The level is ignored. A close_notify is to follow user_canceled, and every other alert is an error.
void record_reader::take_alert(std::string_view content) {
  if (content.size() != 2) {
    refuse(tls_alert::decode_error);
  } else if (const auto alert = static_cast<tls_alert>(content[1]); alert != tls_alert::user_canceled) {
    end_ = {.alert = alert, .from_peer = true};
  }
}

void record_reader::take_handshake(std::string_view content) {
  std::string_view rest = partial_message_.append(content);
  while (!end_ && rest.size() >= message_header_bytes) {
    const char type = rest[0];
    const std::size_t length = big_endian(rest.substr(1, 3));
    // A CertificateRequest is unexpected too, since we never offer post_handshake_auth.
    const bool expected = type == key_update || (type == new_session_ticket && is_client_);
    if (!expected || messages_in_read_ == max_handshake_messages_per_read) {
      refuse(tls_alert::unexpected_message);
    } else if (type == key_update ? length != 1 : length > max_ticket_bytes) {
      refuse(tls_alert::decode_error);
    } else if (rest.size() < message_header_bytes + length) {
      break;
    } else {
      ++messages_in_read_;
      const std::string_view message = rest.substr(0, message_header_bytes + length);
      rest.remove_prefix(message.size());
      if (type == key_update) {
        take_key_update(message.substr(message_header_bytes), rest.empty());
      } else {
        ticket_ = message;
      }
    }
  }
  if (rest.empty()) {
    release(partial_message_);
  } else {
    partial_message_.erase(0, partial_message_.size() - rest.size());
  }
}

void record_reader::take_key_update(std::string_view body, bool ends_record) {
  if (!ends_record) {
    refuse(tls_alert::unexpected_message);
  } else if (body[0] != update_not_requested && body[0] != update_requested) {
    refuse(tls_alert::illegal_parameter);
  } else {
    update_requested_ |= body[0] == update_requested;
    keys_.update();
  }
}

}  // namespace touchline::io
