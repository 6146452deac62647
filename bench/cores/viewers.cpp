// Viewers that cost less than the server does, so that a burst's length is the server's own. They keep no
// standbys, check no bytes and never fail over: `touchline rehearse` does those. One process plays one core's
// share.
//
// It reads the plan that trial.py writes. At the plan's end it prints `joined MS` for each viewer, `segment
// ARRIVED_MS DONE_MS` for each segment that came, and `error STATUS MS` for each other answer.
#include <fmt/format.h>

#include <deque>
#include <iostream>
#include <thread>

#include "line.h"
#include "model/types.h"
#include "util/files.h"
#include "util/json.h"

namespace touchline::bench {
namespace {

constexpr millis request_timeout_ms = 10'000;
constexpr millis retry_ms = 500;
constexpr std::string_view browser_headers =
    "User-Agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 "
    "Safari/537.36\r\nAccept: */*\r\nOrigin: https://tv.example\r\nSec-Fetch-Site: cross-site\r\n"
    "Sec-Fetch-Mode: cors\r\nSec-Fetch-Dest: empty\r\nReferer: https://tv.example/\r\n"
    "Accept-Encoding: gzip, deflate, br\r\nAccept-Language: en-GB,en;q=0.9\r\n";

struct audience {
  explicit audience(const util::json& plan)
      : tls(http::make_tls_client(plan.at("ca_file"))),
        parts(plan.at("parts")),
        browsers(plan.at("browsers")),
        http2(plan.at("http2")) {}

  void at(millis wall_ms, std::function<void()> task) {
    loop.after(wall_ms - loop.wall_ms(), std::move(task));
  }
  /// On loopback it is the sender that pays to wake a reader that waits in epoll. So this one never does.
  void keep_polling() {
    std::this_thread::sleep_for(std::chrono::microseconds(200));
    loop.after(0, [this] { keep_polling(); });
  }

  io::loop loop;
  std::shared_ptr<io::tls_client> tls;
  int parts;
  bool browsers;  // on low-latency HLS, with sound. Others play as the player module does.
  bool http2;
  std::string log;
};

class light_viewer {
 public:
  light_viewer(audience& all, const util::json& plan) : all_(all), plan_(plan) {}

  void start() {
    connect(plan_.at("origin"));
    if (plan_.contains("join")) {
      join();
      return;
    }
    base_ = plan_.at("path");
    get(base_, [this](const light_answer&) {  // for the handshake
      note("joined {}\n", all_.loop.wall_ms());
      if (plan_.contains("next_segment")) {
        follow({.number = plan_.at("next_segment")});
      } else {
        fetch_file((all_.loop.wall_ms() / segment_period_ms + 1) * all_.parts);
      }
    });
  }

 private:
  struct position {
    segment_number number = 0;
    int part = 0;
    std::string track;  // empty for the picture

    [[nodiscard]] position next(int parts) const {
      return part + 1 < parts ? position{number, part + 1, track} : position{number + 1, 0, track};
    }
  };

  template <class... Values>
  void note(fmt::format_string<const Values&...> text, const Values&... values) {
    fmt::format_to(std::back_inserter(all_.log), text, values...);
  }

  void connect(const std::string& origin) {
    line_ = all_.http2 ? http2_line(all_.loop, origin, *all_.tls) : http1_line(all_.loop, origin, all_.tls);
  }

  void get(const std::string& target, line::callback done) {
    line_->ask(
        {.target = target, .headers = all_.browsers ? browser_headers : "", .timeout_ms = request_timeout_ms},
        std::move(done));
  }

  void retry(const light_answer& refusal, std::function<void()> again) {
    note("error {} {}\n", refusal.status, all_.loop.wall_ms());
    all_.loop.after(retry_ms, std::move(again));
  }

  void join() {
    const std::string target = plan_.at("path");
    const std::string headers = "Authorization: Bearer " + plan_.at("token").get<std::string>() + "\r\n";
    const std::string body = util::dump(plan_.at("join"));
    line_->ask({"POST", target, headers, body, request_timeout_ms}, [this](const light_answer& answer) {
      if (answer.status != 201) {
        retry(answer, [this] { join(); });
        return;
      }
      note("joined {}\n", all_.loop.wall_ms());
      all_.loop.after(0, [this, session = util::json::parse(answer.start)] { watch(session); });
    });
  }

  void watch(const util::json& session) {
    const http::url_parts url = http::split_url(session.at("urls").at(0).get<std::string>());
    if (url.origin != plan_.at("origin").get<std::string>()) {
      connect(url.origin);
    }
    base_ = url.target;
    const segment_number first = session.at("next_segment").get<segment_number>() + 1;
    follow({.number = first});
    if (all_.browsers) {
      const position sound{.number = first, .track = "/tracks/1"};
      follow(sound);
      reload({.number = first});
      reload(sound);
    }
  }

  void reload(const position& at) {
    get(fmt::format("{}{}/live.m3u8?_HLS_msn={}&_HLS_part={}", base_, at.track, at.number, at.part),
        [this, at](const light_answer& answer) {
          if (answer.status == 200) {
            reload(at.next(all_.parts));
          } else {
            retry(answer, [this, at] { reload(at); });
          }
        });
  }

  [[nodiscard]] std::string query_for(const position& at) {
    if (all_.browsers) {
      return fmt::format("part={}", at.part);
    }
    return fmt::format("wait=5000{}{}", all_.parts > 1 ? "&stream=1" : "",
                       receipt_.empty() ? "" : "&ack=" + std::exchange(receipt_, {}));
  }

  void follow(const position& at) {
    get(fmt::format("{}{}/{}.m4s?{}", base_, at.track, at.number, query_for(at)),
        [this, at](const light_answer& answer) {
          const position next = at.next(all_.browsers ? all_.parts : 1);
          if (answer.status == 204) {
            follow(at);
          } else if (answer.status != 200) {
            retry(answer, [this, then = answer.status == 404 ? next : at] { follow(then); });
          } else {
            if (next.part == 0 && at.track.empty()) {
              finish_segment(answer);
            }
            all_.loop.after(all_.browsers ? 0 : answer.pause_ms, [this, next] { follow(next); });
          }
        });
  }

  void finish_segment(const light_answer& answer) {
    const std::string of_stream = answer.text_after(R"("arrived":)", '}');
    note("segment {} {}\n", of_stream.empty() ? answer.arrived_ms : std::stoll(of_stream),
         all_.loop.wall_ms());
    receipt_ = answer.text_after(R"("receipt":")", '"');
    if (all_.browsers && !receipt_.empty()) {  // an app posts it when the segment plays, outside the burst
      all_.loop.after(400 + (plan_.at("at_ms").get<millis>() * 37 % 1200), [this] { post_receipt(); });
    }
  }

  void post_receipt() {
    line_->ask({"POST", base_ + "/acks", browser_headers, fmt::format(R"({{"receipts":["{}"]}})", receipt_)},
               [](const light_answer&) {});
  }

  /// For a server that cannot hold a request: everyone asks for one file whenever a part is due.
  void fetch_file(millis tick) {
    const millis due_ms = tick * segment_period_ms / all_.parts;
    all_.at(due_ms, [this, tick, due_ms] {
      get(base_, [this, tick, due_ms](const light_answer& answer) {
        if (answer.status != 200) {
          note("error {} {}\n", answer.status, all_.loop.wall_ms());
        } else if (tick % all_.parts == 0) {
          note("segment {} {}\n", due_ms, all_.loop.wall_ms());
        }
        fetch_file(tick + 1);
      });
    });
  }

  audience& all_;
  const util::json& plan_;
  std::unique_ptr<line> line_;
  std::string base_;
  std::string receipt_;
};

void play(const util::json& plan) {
  audience all(plan);
  std::deque<light_viewer> viewers;
  for (const util::json& each : plan.at("viewers")) {
    all.at(each.at("at_ms"), [&viewer = viewers.emplace_back(all, each)] { viewer.start(); });
  }
  all.at(plan.at("end_ms"), [&all] { all.loop.stop(); });
  all.keep_polling();
  all.loop.run();
  std::cout << all.log << std::flush;
}

}  // namespace
}  // namespace touchline::bench

int main(int argc, char** argv) try {
  if (argc != 2) {
    throw std::invalid_argument("give the file of a plan, as bench/cores/compare.py does");
  }
  touchline::bench::play(touchline::util::json::parse(touchline::util::read_file(argv[1])));
} catch (const std::exception& error) {
  std::cerr << "touchline_bench_viewers: " << error.what() << '\n';
  return 2;
}
