// The same job as one would usually write it: Asio sockets, with Beast reading and writing whole messages.
#include <utility>
// Asio 1.81 needs <utility> before it.
#include <boost/asio.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "burst_log.h"
#include "segment_folder.h"

namespace touchline::bench {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

struct viewer {
  tcp::socket socket;
  boost::beast::flat_buffer input;
  http::request<http::empty_body> request;
  http::response<http::span_body<const char>> response;
  std::size_t wanted = 0;
};
using viewer_handle = std::shared_ptr<viewer>;

class asio_server {
 public:
  asio_server(asio::io_context& context, const io::endpoint& listen, const std::string& folder)
      : door_(context,
              {asio::ip::make_address(listen.host), static_cast<std::uint16_t>(std::stoi(listen.port))}),
        folder_(folder),
        changes_(context, dup(folder_.fd())) {
    accept();
    await_segment();
  }

 private:
  void accept() {
    door_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) {
        socket.set_option(tcp::no_delay(true));
        read(std::make_shared<viewer>(std::move(socket)));
      }
      accept();
    });
  }

  void read(const viewer_handle& from) {
    from->request = {};
    http::async_read(from->socket, from->input, from->request, [this, from](error_code error, std::size_t) {
      if (const auto number = segment_named_in(from->request.target()); number && !error) {
        from->wanted = *number;
        answer_or_hold(from);
      }
    });
  }

  void answer_or_hold(const viewer_handle& to) {
    const shared_bytes segment = folder_.find(to->wanted);
    if (!segment) {
      held_.push_back(to);
      return;
    }
    to->response = {http::status::ok, 11};
    to->response.set(http::field::content_type, "video/mp4");
    to->response.set(http::field::access_control_allow_origin, "*");
    to->response.body() = {segment->data(), segment->size()};
    to->response.prepare_payload();
    http::async_write(to->socket, to->response, [this, to](error_code error, std::size_t) {
      if (!error) {
        read(to);
      }
    });
  }

  void await_segment() {
    changes_.async_wait(asio::posix::descriptor_base::wait_read, [this](error_code) {
      folder_.refresh();
      const auto waiting = std::exchange(held_, {});
      log_.begin();
      for (const viewer_handle& each : waiting) {
        answer_or_hold(each);
      }
      log_.end(waiting.size());
      await_segment();
    });
  }

  tcp::acceptor door_;
  segment_folder folder_;
  asio::posix::stream_descriptor changes_;
  std::vector<viewer_handle> held_;
  burst_log log_;
};

}  // namespace
}  // namespace touchline::bench

int main(int argc, char** argv) try {
  if (argc != 3) {
    throw std::invalid_argument("usage: viewer_loop_asio HOST:PORT FOLDER");
  }
  boost::asio::io_context context(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE);
  const touchline::bench::asio_server running(context, touchline::io::split_endpoint(argv[1]), argv[2]);
  context.run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
