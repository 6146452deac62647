#include "ingest/callers.h"

#include <gtest/gtest.h>

namespace touchline::ingest {
namespace {

TEST(Callers, AnyoneCanReachAPortThatHasNoSecret) {
  for (const input_options& input : std::initializer_list<input_options>{
           {"rtmp://0.0.0.0:1935", true},
           {"rtmp://0.0.0.0/live/", true},
           {"rtmp://0.0.0.0/live?key=", true},
           {"rtmp://0.0.0.0/live/key", false, {"listen=1"}},  // FFmpeg's own listener checks no key
           {"srt://:9000", true},
           {"srt://0.0.0.0:9000?mode=listener&passphrase="},
           {"srt://[::]:9000", false, {"mode=listener"}},
           {"tcp://0.0.0.0:9000/live/key", true},
           {"tcp://0.0.0.0:9000?listen"},
           {"rtsp://0.0.0.0/a", false, {"rtsp_flags=listen"}},
           {"rist://@0.0.0.0:9000?secret=word"},
           {"udp://@239.0.0.1:9000"},
           {"rtp://0.0.0.0:9000"},
           {"truck.sdp"}}) {
    EXPECT_TRUE(takes_any_caller(input)) << input.url;
  }
}

TEST(Callers, AreLimitedByASecretAnAddressOrBeingCalled) {
  for (const input_options& input :
       std::initializer_list<input_options>{{"rtmp://0.0.0.0/live/key", true},
                                            {"rtmp://0.0.0.0/live?key=a", true},
                                            {"rtmp://127.0.0.1:1935", true},
                                            {"srt://0.0.0.0:9000?passphrase=ten-letters", true},
                                            {"srt://0.0.0.0:9000", true, {"passphrase=ten-letters"}},
                                            {"srt://[::1]:9000", true},
                                            {"srt://truck:9000"},
                                            {"tcp://truck:9000?listen=0"},
                                            {"rtsp://camera/live.sdp"},
                                            {"udp://239.0.0.1:9000?sources=192.0.2.1"},
                                            {"udp://localhost:9000"},
                                            {"match.mp4"}}) {
    EXPECT_FALSE(takes_any_caller(input)) << input.url;
  }
}

}  // namespace
}  // namespace touchline::ingest
