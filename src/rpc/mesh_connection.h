// One connection between two nodes, as a sequence of frames.
//
// A frame's kind is a channel, or one of the two below. The first frame in each direction is a hello.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>

#include "rpc/channel.h"
#include "rpc/frame_reader.h"
#include "rpc/link_pace.h"
#include "util/types.h"

namespace touchline::rpc {

constexpr std::uint8_t hello_kind = 0;
constexpr std::uint8_t call_back_kind = 254;  // a hello that refuses the call, and says who will call back
constexpr std::uint8_t goodbye_kind = 255;

/// A connection is closed once its bytes have been unacknowledged for so long. Until then it is only slow.
constexpr int max_unacknowledged_ms = 15'000;
/// TCP doubles its wait after each loss. This caps that, so a kept connection works soon after a cut heals.
constexpr int max_retransmit_wait_ms = 1000;
/// Time for TCP to repeat a lost packet.
constexpr millis max_pause_in_frame_ms = 500;
/// About what an urgent message may find ahead of it, in this process and again in the kernel.
constexpr std::size_t max_committed_bytes = std::size_t{192} << 10;

/// Its first four fields are the same in every protocol, so that a refusal can name the peer.
struct hello {
  boost::endian::big_uint16_t protocol = 0;
  lane on = lane::control;
  boost::endian::big_uint32_t from = 0;
  boost::endian::big_uint32_t to = 0;
  boost::endian::big_uint64_t incarnation = 0;  // random for each process
  boost::endian::big_uint64_t serial = 0;       // rises with each hello of that process
  boost::endian::big_uint64_t store = 0;
  boost::endian::big_uint64_t address = 0;  // see mesh_options::own_address

  [[nodiscard]] std::string_view bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
  /// Nothing unless the frame is a hello, of any protocol, that is meant for `self`.
  static std::optional<hello> parse(std::uint8_t kind, std::string_view bytes, node_id self);
};

class mesh_connection {
 public:
  /// It may close the connection or let go of it during any call.
  class observer {
   public:
    virtual ~observer() = default;
    virtual void on_frame(mesh_connection& from, std::uint8_t kind, std::string_view bytes) = 0;
    virtual void on_end(mesh_connection& ended, const std::string& cause) = 0;
    /// The connection has had a turn, and has_room() is true.
    virtual void on_room(mesh_connection& /*connection*/) {}
  };

  explicit mesh_connection(observer& listener) : observer_(&listener) {}
  virtual ~mesh_connection() = default;

  void hand_to(observer& listener) { observer_ = &listener; }
  /// Frames go out together, when the loop next turns or at flush().
  virtual void send(std::uint8_t kind, std::initializer_list<std::string_view> parts) = 0;
  /// Until this call, the kernel checks every second that a silent peer is still there.
  virtual void stop_probing() = 0;
  /// Puts its packets ahead of bulk traffic in this host's queues, and keeps few of its bytes in the
  /// kernel's. A lone packet that is lost is repeated without TCP's doubling of the wait.
  virtual void prefer_low_delay() = 0;
  virtual void flush() = 0;
  virtual void close() = 0;

  [[nodiscard]] virtual bool connected() const = 0;
  /// Nothing can overtake a frame once it is sent here, so senders stop when this is false.
  [[nodiscard]] bool has_room() const { return queued_bytes() < max_committed_bytes; }
  /// The socket has bytes that it has not sent, or is sending again.
  [[nodiscard]] virtual bool backlogged() const = 0;
  /// As transport::receiving().
  [[nodiscard]] virtual bool receiving(channel on) const = 0;
  [[nodiscard]] virtual std::size_t queued_bytes() const = 0;
  [[nodiscard]] virtual write_progress progress() const = 0;

 protected:
  [[nodiscard]] observer& listener() const { return *observer_; }

 private:
  observer* observer_;
};

std::size_t total_size(std::initializer_list<std::string_view> parts);

}  // namespace touchline::rpc
