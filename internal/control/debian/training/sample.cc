// Work for the C++ compiler: the headers and templates that most programs use. It is never run.
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <iostream>
#include <map>
#include <memory>
#include <optional>
#include <regex>
#include <set>
#include <sstream>
#include <unordered_map>
#include <variant>
#include <vector>

struct Report {
    virtual ~Report() = default;
    virtual void add(const std::string &word) = 0;
};

template <typename Table> struct Counts : Report {
    Table table;
    void add(const std::string &word) override { table[word]++; }
    ~Counts() override {
        std::vector<std::pair<std::string, long>> rows(table.begin(), table.end());
        std::ranges::stable_sort(rows, std::greater{}, [](auto &row) { return row.second; });
        for (auto &[word, count] : rows) std::cout << word << ' ' << count << '\n';
    }
};

static std::optional<std::variant<long, std::string>> token(std::istream &in) {
    static const std::regex number("[0-9]{1,9}");
    std::string word;
    if (!(in >> word)) return {};
    if (std::regex_match(word, number)) return std::stol(word);
    return word;
}

int main(int, char **argv) {
    std::vector<std::shared_ptr<Report>> reports{std::make_shared<Counts<std::map<std::string, long>>>(),
                                                 std::make_shared<Counts<std::unordered_map<std::string, int>>>()};
    std::set<std::filesystem::path> paths;
    for (auto &entry : std::filesystem::directory_iterator(argv[1])) paths.insert(entry.path());
    for (auto &path : paths) {
        std::ifstream in(path);
        while (auto next = token(in)) {
            std::ostringstream text;
            std::visit([&](auto &value) { text << value; }, *next);
            for (auto &report : reports) report->add(text.str());
        }
    }
}
