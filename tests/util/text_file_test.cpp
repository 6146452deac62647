#include "util/text_file.h"

#include <gmock/gmock.h>

#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::util {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct text_file : ::testing::Test {
  [[nodiscard]] std::string line_in(const std::string& bytes) const {
    write_file(folder.path() / "key.txt", bytes);
    return read_line(folder.path() / "key.txt");
  }

  testing::scratch_folder folder;
};

TEST_F(text_file, has_the_same_value_whichever_editor_saved_it) {
  for (const char* saved : {"a b:é", "\uFEFFa b:é\r\n", "\n \ta b:é\u00A0\n\n"}) {
    EXPECT_EQ(line_in(saved), "a b:é");
  }
}

TEST_F(text_file, is_refused_with_the_cause) {
  for (const auto& refused : {std::pair("\xFF\xFEk\0"s, "key.txt is not UTF-8"),
                              {"k\0y\0"s, "not UTF-8"},
                              {"zo\xEB", "not UTF-8"},
                              {"\uFEFF\r\n", "is empty"},
                              {"key\nsecret", "only one line"}}) {
    EXPECT_THAT([&] { return line_in(refused.first); },
                ThrowsMessage<std::runtime_error>(HasSubstr(refused.second)));
  }
}

}  // namespace
}  // namespace touchline::util
