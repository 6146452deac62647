// One TLS connection between two nodes, as a sequence of frames.
//
// A frame is a 4-byte big-endian length, a 1-byte kind, and that many bytes. The kind is a channel, or one of
// the two below. The caller's first frame is a hello, and so is the first in answer.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>

#include "io/loop.h"
#include "io/stream.h"

namespace touchline::rpc {

constexpr std::uint16_t wire_version = 1;
constexpr std::size_t max_frame_bytes = std::size_t{16} << 20;
constexpr std::uint8_t hello_kind = 0;
constexpr std::uint8_t goodbye_kind = 255;

enum class lane : std::uint8_t { control, bulk };

struct hello {
  boost::endian::big_uint16_t version = wire_version;
  lane on = lane::control;
  boost::endian::big_uint32_t from = 0;
  boost::endian::big_uint32_t to = 0;
  boost::endian::big_uint64_t incarnation = 0;  // random for each process
  boost::endian::big_uint64_t serial = 0;       // rises with each hello of that process
  boost::endian::big_uint64_t store = 0;        // a hello from before stores had ids ends without it

  [[nodiscard]] std::string_view bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
  /// Nothing unless the frame is a hello of this version, meant for `self`.
  static std::optional<hello> parse(std::uint8_t kind, std::string_view bytes, node_id self);
};

class mesh_connection final : public io::watcher, public std::enable_shared_from_this<mesh_connection> {
 public:
  /// It may close the connection or let go of it during either call.
  class observer {
   public:
    virtual ~observer() = default;
    virtual void on_frame(mesh_connection& from, std::uint8_t kind, std::string_view bytes) = 0;
    virtual void on_end(mesh_connection& ended, const std::string& cause) = 0;
  };

  mesh_connection(io::loop& owner, io::unique_fd socket, io::tls_session session, observer& told);

  void hand_to(observer& told) { observer_ = &told; }
  /// Frames go out together, when the loop next turns or at flush().
  void send(std::uint8_t kind, std::initializer_list<std::string_view> parts);
  /// Until this call, the kernel checks every second that a silent peer is still there.
  void stop_probing();
  void flush() { stream_.flush(); }
  void close() { stream_.close(); }

  [[nodiscard]] bool connected() const { return stream_.connected(); }
  [[nodiscard]] std::size_t queued_bytes() const { return stream_.queued_bytes(); }

 private:
  void on_ready(std::uint32_t events) override;
  /// Both take what they use from the front of `input`.
  void deliver_whole_frames(std::string_view& input);
  void extend_partial_frame(std::string_view& input);
  void end(const std::string& cause);

  io::loop& loop_;
  observer* observer_;
  io::stream stream_;
  std::string partial_;  // the start of a frame whose end has not arrived
};

std::size_t total_size(std::initializer_list<std::string_view> parts);

}  // namespace touchline::rpc
