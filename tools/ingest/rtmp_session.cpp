#include "ingest/rtmp_session.h"

#include <bit>

#include "media/box_writer.h"
#include "util/bytes.h"

namespace touchline::ingest {
namespace {

using namespace std::string_view_literals;
using media::append_number;

constexpr char version = 3;
constexpr std::size_t handshake_bytes = 1536;
/// Of a caller that has not been admitted.
constexpr std::uint64_t max_preamble_bytes = 65536;
constexpr std::uint64_t window_bytes = 2'500'000;
constexpr std::uint32_t media_stream = 1;

// AMF0, in which commands are written.
enum amf_marker : std::uint8_t {
  amf_number = 0,
  amf_boolean = 1,
  amf_string = 2,
  amf_object = 3,
  amf_null = 5
};

std::string big_endian(std::uint64_t value, std::size_t width_bytes) {
  std::string out;
  append_number(out, value, width_bytes);
  return out;
}

std::string amf_key(std::string_view text) {
  return big_endian(text.size(), 2).append(text);
}

std::string amf(std::string_view text) {
  return big_endian(amf_string, 1) + amf_key(text);
}

std::string amf(double number) {
  return big_endian(amf_number, 1) + big_endian(std::bit_cast<std::uint64_t>(number), 8);
}

std::string amf_status(std::string_view level, std::string_view code, std::string_view description) {
  return big_endian(amf_object, 1) + amf_key("level") + amf(level) + amf_key("code") + amf(code) +
         amf_key("description") + amf(description) + big_endian(9, 3);
}

/// Up to its last argument.
std::string amf_call(std::string_view name, double transaction) {
  return amf(name) + amf(transaction) + big_endian(amf_null, 1);
}

std::string_view read_key(media::field_reader& fields) {
  const std::size_t size = fields.number(2);
  const std::string_view text = fields.rest().substr(0, size);
  fields.skip(size);
  return text;
}

/// Steps over a plain value, and gives it if it is a string.
std::string_view read_value(media::field_reader& fields) {
  const std::uint64_t marker = fields.number(1);
  fields.skip(marker == amf_number ? 8 : 0).skip(marker == amf_boolean ? 1 : 0);
  return marker == amf_string ? read_key(fields) : "";
}

std::string_view read_app(media::field_reader& fields) {
  for (fields.skip(1); !fields.overran();) {
    const std::string_view key = read_key(fields);
    if (const std::string_view value = read_value(fields); key == "app") {
      return value;
    }
  }
  return {};
}

std::string as_folder(std::string_view path) {
  return std::string(path) + (path.empty() || path.ends_with('/') ? "" : "/");
}

}  // namespace

void rtmp_session::receive(std::string_view bytes) {
  received_bytes_ += bytes.size();
  unread_ += bytes;
  std::string_view input = unread_;
  shake_hands(input);
  while (stage_ == stage::asking || stage_ == stage::publishing) {
    const std::optional<rtmp_message> message = chunks_.read(input);
    if (!message) {
      break;
    }
    if (message->type == rtmp_type::command) {
      on_command(message->body);
    } else if (stage_ == stage::publishing) {
      add_to_flv(*message);
    }
  }
  unread_.erase(0, unread_.size() - input.size());
  if (stage_ < stage::publishing && received_bytes_ > max_preamble_bytes) {
    stage_ = stage::refused;
  }
  if (received_bytes_ - acknowledged_bytes_ > window_bytes / 2) {
    acknowledged_bytes_ = received_bytes_;
    reply({rtmp_type::acknowledgement, big_endian(received_bytes_, 4)});
  }
}

void rtmp_session::shake_hands(std::string_view& input) {
  if (stage_ == stage::greeting && !input.empty() && input.front() != version) {
    stage_ = stage::refused;
  }
  if (stage_ == stage::greeting && input.size() > handshake_bytes) {
    replies_.append(1, version).append(handshake_bytes, '\0').append(input.substr(1, handshake_bytes));
    input.remove_prefix(1 + handshake_bytes);
    stage_ = stage::confirming;
  }
  if (stage_ == stage::confirming && input.size() >= handshake_bytes) {
    input.remove_prefix(handshake_bytes);
    stage_ = stage::asking;
  }
}

void rtmp_session::on_command(std::string_view body) {
  media::field_reader fields(body);
  const std::string_view name = read_value(fields);
  const auto transaction = std::bit_cast<double>(fields.skip(1).number(8));
  if (name == "connect") {
    constexpr char dynamic_limit = 2;
    app_ = read_app(fields);
    reply({rtmp_type::window_size, big_endian(window_bytes, 4)});
    reply({rtmp_type::peer_bandwidth, big_endian(window_bytes, 4) + dynamic_limit});
    reply({rtmp_type::command, amf_call("_result", transaction) +
                                   amf_status("status", "NetConnection.Connect.Success", "Connected.")});
  } else if (name == "publish" && stage_ == stage::asking) {
    on_publish(read_value(fields.skip(1)));
  } else if (name == "FCUnpublish" || name == "deleteStream") {
    stage_ = stage_ == stage::publishing ? stage::finished : stage_;
  } else if (name == "FCPublish") {
    reply({rtmp_type::command,
           amf_call("onFCPublish", 0) + amf_status("status", "NetStream.Publish.Start", "Go on.")});
  } else if (transaction != 0) {
    reply({rtmp_type::command,
           amf_call("_result", transaction) + (name == "createStream" ? amf(media_stream) : "")});
  }
}

void rtmp_session::on_publish(std::string_view name) {
  const std::string wanted = as_folder(path_);
  // A query is part of the key only if the URL has one.
  const auto compared = [has_query = path_.find('?') != std::string::npos](std::string_view part) {
    return has_query ? part : part.substr(0, part.find('?'));
  };
  const std::string given =
      as_folder(as_folder(compared(app_)).append(compared(name))).substr(0, wanted.size());
  // Hashes, so that the time taken says nothing of the key.
  stage_ = util::sha256(given) == util::sha256(wanted) ? stage::publishing : stage::refused;
  if (stage_ == stage::publishing) {
    reply({rtmp_type::user_control, big_endian(media_stream, 6)});  // Stream Begin
  }
  reply({rtmp_type::command,
         amf_call("onStatus", 0) +
             (stage_ == stage::publishing
                  ? amf_status("status", "NetStream.Publish.Start", "Publishing.")
                  : amf_status("error", "NetStream.Publish.BadName", "Wrong stream key.")),
         media_stream});
}

void rtmp_session::add_to_flv(const rtmp_message& message) {
  constexpr std::size_t tag_header_bytes = 11;
  if (message.type != rtmp_type::audio && message.type != rtmp_type::video &&
      message.type != rtmp_type::metadata) {
    return;
  }
  std::string_view body = message.body;
  if (const std::string prefix = amf("@setDataFrame");
      message.type == rtmp_type::metadata && body.starts_with(prefix)) {
    body.remove_prefix(prefix.size());
  }
  if (!std::exchange(flv_begun_, true)) {
    const bool has_sound =
        message.type == rtmp_type::audio ||
        (message.type == rtmp_type::metadata && body.find("audiocodecid") != std::string_view::npos);
    flv_.append(has_sound ? "FLV\1\5" : "FLV\1\1").append("\0\0\0\x09\0\0\0\0"sv);
  }
  append_number(flv_, static_cast<std::uint64_t>(message.type), 1);
  append_number(flv_, body.size(), 3);
  append_number(flv_, message.time_ms, 3);
  append_number(flv_, message.time_ms & 0xff000000, 4);
  flv_ += body;
  append_number(flv_, tag_header_bytes + body.size(), 4);
}

}  // namespace touchline::ingest
