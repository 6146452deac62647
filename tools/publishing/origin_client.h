// One request at a time to whichever origin will answer it. On an error or a 5xx it goes to the next origin,
// and after 500 ms of silence to the next as well. It never gives up, and the origin that answered gets the
// next request first. The others follow in the order given, which is the nearest first. Every request of the
// publishing API can be repeated, so the duplicates are harmless. Silence counts from the last byte that was
// acknowledged, since a copy would only slow an upload that is moving.
//
// A frozen origin's kernel still acknowledges bytes. So while a body is unfinished, the origin is asked to
// send 102 for each part, and silence counts from when it had all of a part that it has not yet reported.
//
// One origin may be misconfigured or behind, so a refusal stands only once a second origin refuses too, or
// none of the others answers.
//
// A request that could undo a later one gets 307, and is sent again with the version that this names.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "http/http_client.h"

namespace touchline::publishing {

struct credentials {
  std::string token;
  std::shared_ptr<io::tls_client> tls;  // whom to trust; if null, as the client's options say
  std::vector<std::string> origins;     // if there are any, they replace the client's from its next request
};
/// Asked before each attempt, so that a publisher follows a rotation.
using credential_source = std::function<credentials()>;

struct origin_request {
  std::string verb;
  std::string target;
  std::string headers;
  std::string body;
  int expected_refusal = 0;  // a status that stands without a second origin's word
  bool unfinished = false;   // append() gives the rest of the body
  std::string token;         // if empty, the publisher's
  /// It is copied no sooner than answers have lately come, and repeated ever more slowly, so that it does not
  /// slow busy origins further.
  bool can_wait = false;
  bool heeds_retry_after = false;  // once every origin has failed it
  /// How long the publisher has had all of the body, if each attempt is to say so. 0 if it is unfinished.
  std::optional<millis> age_ms;
};

/// What a refusal's body says.
struct problem {
  std::string detail;
  std::optional<std::uint64_t> expected;
  std::uint32_t parts_kept = 0;  // of a segment that has closed short
};
problem read_problem(std::string_view body);

class origin_client {
 public:
  /// It may send the next request.
  using callback = std::function<void(int status, const std::string& body)>;
  struct answer {
    int status = 0;
    std::string body;
  };

  origin_client(io::loop& owner, const std::vector<std::string>& origins, http::http_client_options http,
                credential_source publisher);

  /// Only when it is not busy.
  void send(origin_request request, callback done);
  /// Sends them all at once, each on connections of its own. `done` gets the answers in the same order.
  void send_together(std::vector<origin_request> requests,
                     const std::function<void(std::vector<answer>)>& done);
  /// More of the present request's body. An origin that is tried later gets all of it.
  void append(std::string_view bytes, bool last);
  [[nodiscard]] bool busy() const { return done_ != nullptr || unanswered_ > 0; }
  /// The origin and the cause, for a caller that gives up waiting.
  [[nodiscard]] const std::string& last_failure() const { return last_failure_; }

 private:
  struct route {
    std::string origin;
    std::unique_ptr<http::http_connection> connection;
    std::shared_ptr<io::tls_client> tls;  // that the connection was made with
    bool asking = false;
    bool failed = false;  // it has refused the present request, or could not be reached
    std::uint64_t acknowledged_bytes = 0;
    millis progress_ms = 0;  // when it was asked, or that last changed
    std::uint64_t bytes_before_body = 0;
    /// Of the oldest part that it has not reported: where that ends, and when it last moved.
    std::optional<std::uint64_t> owed_through_bytes;
    millis owed_since_ms = 0;
    millis reported_ms = 0;
  };

  struct refusal {
    std::size_t route = 0;
    int status = 0;
    std::string body;
  };

  void set_origins(const std::vector<std::string>& origins);
  void ask_next();
  void ask(std::size_t index);
  void expect_report(route& from);
  void note_progress(route& to);
  void watch_progress();
  void on_response(std::size_t index, const http::client_response& response);
  void stop_asking(std::size_t answered);
  void finish(std::size_t index, int status, const std::string& body);

  io::loop& loop_;
  http::http_client_options http_;
  credential_source publisher_;
  std::vector<route> routes_;
  std::size_t preferred_ = 0;
  millis began_ms_ = 0;  // of the present request, as are the next five
  millis appended_ms_ = 0;
  std::size_t turns_ = 0;  // that origins have had to be asked
  std::size_t failures_ = 0;
  std::size_t origins_failures_ = 0;  // not those of an upload whose own source has stalled
  std::optional<refusal> refusal_;    // the first
  std::string last_failure_ = "none has answered yet";
  origin_request request_;
  bool chunked_ = false;
  callback done_;
  std::vector<std::unique_ptr<origin_client>> helpers_;  // for all but the first of send_together()
  std::size_t unanswered_ = 0;                           // of those
  /// When any of them last sent a byte. They share an uplink, which may starve one for a while.
  std::shared_ptr<millis> moved_ms_ = std::make_shared<millis>();
  millis slow_answer_ms_ = 0;  // how long the last request that could wait took at the origin that answered
  util::timer retry_timer_;
  util::timer progress_timer_;
};

}  // namespace touchline::publishing
